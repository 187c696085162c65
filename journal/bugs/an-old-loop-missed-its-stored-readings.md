# A finished loop of numerics 8 missed its stored readings

**How it showed.** Run again, a loop that scaled weights and then read them was refused. With a rule of equations it was "given other inputs", and after 150 factors on a list its weights "would be distorted".

**Found by.** An independent test of upgrades.

**Cause.** An answer is saved under a digest of the edits before it, and numerics 9 spells one factor as another edit. The reading was then computed again. That gave other last bits for the rule, and for the list the engine refused the coarse sums with which the old run had really been computed.

**Fix.** If the script's own spelling finds no answer, each beginning of the stored edits is tried, and counts if it leads to the script's model. A replay of a run of numerics 8 or earlier is no longer refused for its sums, since the log confirms it or not.

**Left.** That release dropped a step's answers whenever an edit changed the scale of the sums. A reading *before* such an edit has to be computed again. This release bounds the weights of a list in another way, so once those sums are coarse enough to move a spike, the replay differs, and is refused.
The script of 150 rounds came to round 91. Mending that takes the old release's bounds, kept only for runs whose weights it had distorted.

**Tests.** `tests/package/test_old_readings.py`, and the last of `tests/known_issues/test_old_runs.py`.
