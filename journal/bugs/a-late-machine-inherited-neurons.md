# A machine that stood by for being late inherited neurons

**How it showed.** In the large target on 32 machines, four stood by for their late messages. After a loss one of them got neurons and kept them. Minutes before, its host had withheld 0.7 s for each second that its cores worked.
We first blamed it for all the slowness that followed, but that plan also [tied most machines together](a-loss-tied-most-machines-together.md), and we cannot tell the two costs apart. In the long target the heir that caught up last was such a machine too, with 0.14 s withheld for each second.

**Found by.** An independent test of many machines, with one that lost 3% of its packets, and then the runs on real machines.

**Cause.** Only machines on probation were kept from inheriting. The others were judged by the forecast, which knows their delays but takes their cores to be sound. A late machine is mostly one whose host withholds its cores.
An idle machine has no load, so it looked like the best heir.

**Fix.** A machine that stands by inherits nothing if it is 1.3 times as late as the median one that works, unless the others lack the memory. That holds for the replay and for the plan after it.
Where neurons are cheap to move, it must also be 1.2 times as late as the latest that works. The first rule alone would have ruled out all 8 idle machines of the long target, of which three inherited and did not slow its steps.

| lateness, over that of the median working machine | the latest that works | those that stand by | of which may inherit |
|---|--:|---|--:|
| the large target | 1.45 | 1.57 (the bad heir), 1.65, 1.77, 1.94 | 0 |
| the long target | 1.33 | 1.50, 1.51, 1.52 (the three heirs), 1.76, 1.92, 2.06, 3.3, 6.5 | 3 |

So the factors are fitted to two runs, and to a recording of 16 machines whose worst had 1.5 to 2.

**The price.** If all idle machines are late, some that work get more neurons, and the rest of the run goes at their pace.

**Test.** `a_machine_that_stands_by_for_being_late_inherits_nothing_unless_the_others_lack_the_memory` in `crates/plan/tests/plan/delays.rs`, and the test after it.
