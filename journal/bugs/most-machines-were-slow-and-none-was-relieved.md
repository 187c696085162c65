# Most machines were slow, and none was relieved

**Found by** an independent test of runs on many machines, and by a run on 32 real ones.

**How it showed.** Another program took half of the core of two machines of three, with a spare for each. In 75 s there was no new plan, and the run kept 0.31 to 0.51 of its speed.
One machine that had lost a quarter was relieved only after 42 to 60 s. On real machines, three of 28 had engines 1.3 to 1.8 times the median, and stayed for 170 s while others stood by.

**Cause.** The median machine was the measure of a sound one, twice: its time was excused, and its charge was taken off all others. Up to 1.3 times the forecast was excused for ever, and a lost quarter is 1.33.
Slowness also counted only through the waits for it, and a rank names only the four machines that it waits for most, less the fifth.

**Fix.** Slowness is charged from the times for computing, against the lower quartile of the machines. The doubt about the forecast shrinks to 1.1 for a fault that has lasted 20 s, and to nothing for a machine that queues for its cores.
[The decision](../machines-that-hold-the-others-up.md) has the rule and its numbers.

**Cost.** A sound machine whose neurons are dearer than the forecast says can be replaced once. No result changes.

**Tests.** `laggards::machines_at_half_speed_are_replaced_in_one_move_even_if_they_are_the_most` and `machines_with_learnt_weights_that_have_lost_a_quarter_of_their_speed_are_replaced`, in `crates/plan`.
