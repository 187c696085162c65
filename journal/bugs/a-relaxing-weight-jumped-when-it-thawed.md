# A weight that decays jumped when learning was switched on

*Replaced by [a switch that is an event](../switching-learning.md).*

**How it showed.** With `dw/dt = -w/second`, a weight of 10 that had not learnt for 2 s was 2.53 one step after `learning = true`.

**Found by.** An independent search for siblings of the last release's bugs.

**Cause.** A synapse that does not learn saves the `w` from which its drift since the last event would lead to the weight. That was `w` less the gain, which inverts the drift only if the slope does not read `w`.

**Fix.** The solution is linear in its start, and is now inverted as such. The saved value then grows exponentially with the time since the last event, so such synapses are brought up to date at the fixed times at which their targets forget. Runs of numerics 7 that have such a frozen weight are only read.

**Test.** `tests/package/test_drifting_synapses.py`.

**Cost.** One more pass over those synapses at those times.

**Tried in vain.** On paper: marking the state as frozen, and setting the clocks when it is loaded. A preview can pass a weight on before the first step.

**What is left.** A time constant below about a six-hundredth of that interval is still out of range. Such a weight is at rest at once.

**Found later,** by a tester of this fix. Other variables followed a frozen weight as if it drifted. They are now solved with a steady one, though the time from their last event to a thaw is still taken with its drift. A weight that moves away from a point still jumps after 36 time constants without an event, since what is saved of it then has no digits left. So the inversion was the wrong choice: setting the clocks at the thaw would mend all three.
