# An old script that read and then set a variable was refused by its store

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** `weights()` and then `set(V_m=-60)`, both before the first step, counted as a different run than the one that the last release had made of it.

**Found by.** A tester of the fixes of live edits. It was a regression of those.

**Cause.** After a read, that release made an assignment at time 0. This one makes an initial value, read or not.

**Fix.** If the store has a run of numerics 7 without that initial value, the package works out the first state in both ways. Where they agree, the old results were right, and it makes the assignment.
Where they differ, as for a distribution or a variable that `initial` statements read, the read had changed the results, and the refusal names the fix and the release.

**Test.** `tests/package/test_old_scripts.py`.

**Cost.** Such a script opens its store once more.

**Tried in vain.** Looking for the assignment in the stored model. After `advance` it is among the run's inputs, which no model shows.
