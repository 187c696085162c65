# Hints that came late got living machines evicted, over and over

**How it showed.** The schedule 1332001211, with slow planning, committed 68 of 95 steps in 128 s. Most hints in it are late, for good. Forty epochs ended with a machine that "fell silent" and was well, and each cost a plan of 3.4 s.
With the default timeouts and 70% of the hints late, eight machines lost a member twice in five minutes.

**Found by.** The seeded simulation, on fresh seeds.

**Cause.** Silence on a link was excused only if the other end said in its heartbeat that the link was down. But old hints kept arriving there, each saying "I hear you", so that end saw nothing wrong. Its heartbeats went
on changing, and counted for nothing. The timeouts did double after each false alarm, but every commit set them back.

**Fix.** While a link that has worked is down, a heartbeat that has changed between two reads is a sign of life, and the silence counts from there. The first read does not count, since it may find what was written before a death.
That schedule now ends after 20 s.

**Test.** `nobody_is_evicted_for_hints_that_come_late`.

**Cost.** If a dead machine's last heartbeat lands more than 0.75 s after its last hint, the loss is found up to 2 s later. No call on the store is added. Where heartbeats are further apart than 1.25 s, as among
more than about 80 machines, they come too late to help, and false alarms are left to the doubling of the timeouts.

**Tried in vain.** On paper: keeping the doubled timeouts past a commit. Here each new leader would have begun without them, and a pause would have slowed the next real recovery.
