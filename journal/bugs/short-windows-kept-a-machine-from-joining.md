# Short windows kept a machine from joining

**How it showed.** With a fixed `--window` that was shorter than its saves, a machine that came late waited to join for as long as the run lasted. No other change of plan could happen either.

**Found by.** An audit, which left it as a known issue.

**Cause.** The ranks were up to 16 windows ahead of the commits, so whenever the leader looked, it had a window to commit. It asked the ranks to stand still for a change of plan only when it had none.

**Fix.** It asks them before it looks for a commit. They then stop, the commits catch up, and the change goes ahead.

**Test.** `test_a_machine_joins_however_short_the_windows`.

**Cost.** None.
