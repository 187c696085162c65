# A machine that could not read the log left too soon

**How it showed.** With `STOP_SEED=6562000455`, a machine was stopped and left with 261 of its 280 steps committed.

**Found by.** The seeded simulation, on fresh seeds.

**Cause.** Another machine, which could not read the log, had been made a member, and `--min-machines` needed it. Asked to stop, it knew of no part that it had, and left at once.
The leader took that for a loss and dropped the window.

**Fix.** The leader no longer relies on being asked. If a machine that stands by is known to be gone, and too few are left, it closes the epoch as for a stop: the window in progress is committed first.
That machine had no share in it. So it does not matter what the machine knew when it left, and one that is killed on a host that can tell costs no step either.

**Test.** `so_does_the_stop_of_a_machine_that_has_not_learnt_that_it_is_needed`, and `nor_is_a_window_dropped_if_the_first_read_that_would_have_told_it_still_hangs`.

**Cost.** A spare takes such a machine's place only after that last window, for which a fixed `--window` gets 5 s.

**Tried in vain.** At first the machine stayed for up to 25 s while its calls on the log failed, in case it was a member. But it noticed only once a call had failed, so a stop while the first one still hung cost the window as before.
