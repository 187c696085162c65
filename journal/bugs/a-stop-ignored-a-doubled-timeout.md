# A stop did not wait for a timeout that had doubled

**How it showed.** A needed machine paused five times within one window, and then froze. A stop gave up after 25 s, while the leader was still waiting for 64 s.

**Found by.** A tester of [stops in turns](a-stop-needed-room-for-the-whole-model.md).

**Cause.** The grace of a stop followed from the plain timeout.

**Fix.** While a machine is silent for longer than its plain timeout and is still waited for, a stop gets the difference too, once for each sign of progress. A leader tells its followers of that in its heartbeat.

**Rejected.** Going by the plain timeout during a stop. Machines that are all slow would then give each other up again and again.

**Test.** `a_stop_waits_for_a_timeout_that_pauses_have_doubled` in the simulation.

**Cost.** Such a stop can take up to two minutes longer.
