# The summary of a stage had the totals of the whole store

**How it showed.** A script printed `summary["mean_rate_hz"]` after each stage. Run again, as after a crash, it printed 80 Hz for a stage that had 75.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The summary is what the command prints, and the command sums up all that is committed.

**Fix.** For results that their store has passed, the spikes, the digest and the rates are those of the commit at their end. `committed_ms` still says how far the store has come.

**Test.** `test_the_summary_of_a_stage_has_its_own_totals_when_the_script_is_run_again` in `tests/package/test_rerunning.py`.

**Cost.** They are `None` for results that end within a window of a longer run. `digest` and `rates()` count those from the spikes.
