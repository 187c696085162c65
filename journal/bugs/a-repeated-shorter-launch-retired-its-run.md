# A shorter launch that was repeated retired its own run

**Found by** a review of the ends that launches ask for.

**How it showed.** A launch for 50 ms was killed, another took the run to 100 ms, and the first was given again with `--overwrite`. It retired the run.

**Cause.** An end counted as asked for only if a commit ended just there.

**Fix.** It also counts if an epoch names it.

**Test.** `test_a_shorter_launch_that_was_killed_and_is_repeated_leaves_its_run`.

**Cost.** A launch for an end that nobody has asked for reads the whole log once.
