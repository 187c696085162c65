# A machine that stood by for being late inherited neurons

**How it showed.** In the large target on 32 machines, four stood by for their late messages. After a loss one of them got neurons and kept them. Minutes before, its host had withheld 0.7 s for each second that its cores worked.
We first blamed it for all the slowness that followed, but that plan also [tied most machines together](a-loss-tied-most-machines-together.md), and we cannot tell the two costs apart. In the long target the heir that caught up last was such a machine too, with 0.14 s withheld for each second.

**Found by.** An independent test of many machines, with one that lost 3% of its packets, and then the runs on real machines.

**Cause.** Only machines on probation were kept from inheriting. The others were judged by the forecast, which knows their delays but takes their cores to be sound. A late machine is mostly one whose host withholds its cores.
An idle machine has no load, so it looked like the best heir.

**Fix.** A machine that stands by inherits nothing if it is 1.3 times as late as the median one that works, unless the others lack the memory. That holds for the replay and for the plan after it.
The factor comes from a recording of 16 real machines, in which all but the worst two stayed under 1.2 in each stretch that we looked at, and the worst had 1.5 to 2. A machine that stands by only because more would not help still inherits first.

**The price.** If all idle machines are late, some that work get more neurons, and the rest of the run goes at their pace.

**Test.** `a_machine_that_stands_by_for_being_late_inherits_nothing_unless_the_others_lack_the_memory` in `crates/plan/tests/plan/delays.rs`.
