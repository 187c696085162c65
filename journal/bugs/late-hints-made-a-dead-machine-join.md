# Late hints made a dead machine join

**How it showed.** In the simulation, where hints came up to half a minute late, a machine that had been given up joined again ten seconds later. That cost a handover and another recovery.

**Found by.** The simulation's tests under other seeds.

**Cause.** A hint showed it alive, and its last heartbeat still had its ranks' ports.

**Fix.** A machine that has failed joins a sound epoch only once its heartbeat names that epoch.

**Test.** The second seed of `nobody_is_evicted_for_hints_that_come_late`.

**Cost.** Such a machine may come back one heartbeat later.
