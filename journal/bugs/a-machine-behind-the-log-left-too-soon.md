# A machine that could not read the log left too soon

**How it showed.** With `STOP_SEED=6562000455`, a machine was stopped and left with 261 of its 280 steps committed.

**Found by.** The seeded simulation, on fresh seeds.

**Cause.** Another machine, which could not read the log, had been made a member, and `--min-machines` needed it. Asked to stop, it knew of no part that it had, and left at once.
The leader took that for a loss and dropped the window.

**Fix.** While its calls on the log fail and its heartbeats get through, a machine takes it that it may be a member. So it says that it is leaving, and stays until it can read the log, is dismissed, or has used up its grace.

**Test.** `so_does_the_stop_of_a_machine_that_has_not_learnt_that_it_is_needed`.

**Cost.** Such a machine may take its 25 s to stop although nobody needs it.

**What is left.** It notices only once a call on the log has failed. A stop while the first such call still hangs can cost the window as before.
