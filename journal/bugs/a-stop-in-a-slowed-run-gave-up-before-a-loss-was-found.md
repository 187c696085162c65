# A stop in a run that had slowed down gave up before a loss was dealt with, and said nothing

**How it showed.** 16 starved machines had slowed down by a factor of 8. One fell silent, and the others got SIGTERM. They left after 27 s with 105 of 112 s committed, and without a warning.

**Found by.** An independent test of the core under faults.

**Cause.** A stop's grace was three times the timeout for the store. A slowdown stretches only the direct timeout, here to 16 s, and finding the loss and recovering from it took longer than the 25 s.
The warning had a condition of its own: the leader had to know of something that held the run up, and a recovery had to be possible.

**Fix.** A stop waits three times the longer of the two timeouts, and follows the slowdown if that grows after the signal.
The warning now compares two numbers as the machine leaves: the furthest step that it has had since the signal, and the last commit. So it also comes after a rollback, and for coupled neurons.

**Options.** Multiplying the grace by the slowdown would give 200 s at a factor of 8. The 48 s that it now gets were enough in the simulation.
Warning when the machine decides to leave would be too early: a follower may be dismissed before it has read the last commit.

**Tests.** `a_stop_in_a_run_that_has_slowed_down_outlasts_a_loss` and `every_machine_whose_stop_drops_steps_says_so` in `crates/epoch/tests/simulation/slow_stops.rs`.

**Cost.** At a slowdown of 8 or 16, a hopeless stop gave up after 48 or 96 s. [The slowdown now ends at 8](a-slowdown-lengthened-the-timeouts-that-are-promised.md).
