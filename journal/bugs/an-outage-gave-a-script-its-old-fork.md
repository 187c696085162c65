# An outage gave an edited script its old fork

**How it showed.** A script's warm-up was made longer, and its store was away for a moment just as that ended or as the fork began. The script got its old fork, with only a warning.

**Found by.** A reviewer, by reading.

**Cause.** Python remembers how far it has taken a run, and looks that up by the run's identity. Both steps took a store that was away for one without a run, so the command was told no time.

**Fix.** `wait` notes the launch if that could not be done at once. The look-up waits for a store in which this process has made a run.

**Test.** `test_an_outage_does_not_give_an_edited_script_its_old_fork` in `tests/package/test_parents.py`.

**Cost.** `rv.start` waits for such a store itself, where it left that to the command.

**Tried in vain.** Nothing.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
