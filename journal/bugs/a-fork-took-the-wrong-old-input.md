# A fork of numerics 9 gave a projection the events of the wrong old input

**Found by** an independent test of [the regrouping of old states](../what-a-state-depends-on.md), before any release had it.

**The fault.** Three projections with a `post_event` end on one population. The first and the third are frozen, and the first spells its condition the other way round. A fork switches the third on.
Its weights were then off by up to 0.017 pA of 25, in silence. With a `post_update`, the fork could not be built.

**The cause.** Numerics 9 had put the third with the first, since frozen rules compile alike. The fork looked for its old input by equal routines too, but under its own settings, and so found only the second. That input had not kept the events which the third's longer delays still awaited.

**The options.** The parent's model would tell the old groups exactly, but the engine does not have it, and each fork's header would need a new field. Refusing wherever two inputs read the same variables would refuse rules that differ only in a threshold.

**The fix.** A setting changes only the order of a routine's slots and instructions. So routines are now compared by the expressions that they compute. Both inputs then count as possible origins, and their events are united.

**The cost.** 50 lines, which only old states reach.

**The test.** The case `mirrored` of `test_a_fork_of_numerics_9_goes_on_as_a_run_of_this_release_does`.
