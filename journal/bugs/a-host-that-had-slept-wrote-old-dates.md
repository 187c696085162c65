# A host that had slept wrote old dates

**How it showed.** After a laptop had slept, `status` called its run stopped, and `prune --older-than 2d --delete` deleted a run that had committed a second before.

**Found by.** The audit of e943d4d.

**Cause.** A machine read the wall clock once, at its launch, and added monotonic time to that. Monotonic time stands still during a sleep, and does not follow a clock that is set right.

**Fix.** `Host` has a `wall_clock`, which is read for each heartbeat and each record. Timeouts still use only the monotonic clock.

**Test.** `presence::heartbeats_and_commits_have_the_right_date_after_a_host_has_slept`, in the simulation.

**Cost.** The dates in a log can now step back when a clock is set back. Nothing is decided by them alone.
