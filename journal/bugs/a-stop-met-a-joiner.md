# A stop that met a joining machine dropped the window

**The fault.** SIGTERM to all machines of a coupled model, just as one joined, committed none of the window's 490 ms. The race was a few milliseconds wide. A fault campaign found it.

**The cause.** A machine that was in no epoch left at once when it was stopped. But the leader may already have offered the record of a handover to it, which cannot be taken back. Its leaving was then a loss, and coupled neurons go back to the last commit after any loss.

**The fix.** Only the leader knows whether it has made such an offer. So where a loss costs the window, a machine outside the epoch waits until a living leader dismisses it, as members do. The leader does so whenever it has no offer open.
Reading the log once more before leaving would not do, since the record may land after that read. Other runs keep their work after a loss, so their machines still leave at once.

**The test.** `the_stop_of_a_machine_that_is_just_joining_costs_no_step` in the simulation stops a joiner at 20 moments around the handover's record, with four seeds. It fails without the fix.
