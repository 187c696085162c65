# Forks of numerics 7 did not know their parent once it was made again

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** A script of a warm-up and its forks was run again after the upgrade. The warm-up had been purged, and came back with the same digest, but each fork was refused, or retired under `--overwrite`.

**Found by.** An independent search of the operator's tools.

**Cause.** A fork knows its parent by digests that include the numerics version.

**Fix.** The digest of a run's meaning takes numerics 8 for 7. A fork of 7 is still refused if a fix touches what its parent did before it, since its first state may then be wrong.

**Test.** `test_a_fork_goes_on_after_its_parent_was_made_again`, and the test after it.
