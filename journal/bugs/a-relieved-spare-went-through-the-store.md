# A spare's neurons went back through the store

**How it showed.** When a machine joined to take its place back from a spare, the run stood still for a whole save, and all machines loaded their state from the store. A join is promised to read none.

**Found by.** The audit of e943d4d.

**Cause.** Only members of the new epoch could hand neurons over, and the spare was none.

**Fix.** The epoch's record lists the spares that it has `relieved`. Until its first commit they count as members without neurons, after all others, and hand over as a machine does that is to stand by.
The plan in the log does not have them, so the balancer cannot give them work again.

**Test.** `nor_does_a_machine_that_takes_its_place_back_from_a_spare`. The schedules with stops must also meet such a handover.

**Cost.** One more field in an epoch's record. The run needs the spare for one more window.
