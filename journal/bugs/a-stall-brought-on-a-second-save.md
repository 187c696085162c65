# A stall brought on a second full save

**How it showed.** The learning target lost a machine after 8.2 of its 10 biological seconds. It then saved 50 GB, took the rest at 34 s a biological second in place of 19, and saved again. Its progress line foretold 13 hours.

**Found by.** A run on 32 real machines.

**Cause.** No window ends by the clock if the run is nearly over, but that was judged by the speed of the last 250 ms. The window came due just as the recovery had all ranks standing still.
The progress line likewise divided the whole standstill by the first few steps.

**Fix.** Where saves are dear, the window's mean speed counts too, up to the furthest step that the ranks have had. The progress line is still wrong for up to 15 s after a recovery.

**Test.** `neither_a_stall_nor_a_replay_ends_a_long_window_shortly_before_the_run_ends`.

**Cost.** If such a run turns much slower shortly before its end, its next commit comes later, once the mean speed has fallen.
