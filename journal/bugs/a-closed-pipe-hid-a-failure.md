# A closed pipe hid a failure

**How it showed.** `ranvier verify STORE | head -1` could end with 0 for a damaged store, and so could a sweep with failed runs. `prune --delete` ended with 0 and had deleted nothing.

**Found by.** The audit of e943d4d.

**Cause.** A closed pipe counts as success, since `head` is no error. These commands returned that error before they had looked at their own outcome.

**Fix.** `verify` and `sweep` look at their outcome first. `prune --delete` fails, and says that nothing was deleted.

**Test.** `reading::a_closed_pipe_hides_no_failure`.

**Cost.** None.
