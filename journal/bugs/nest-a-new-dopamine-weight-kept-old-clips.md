# A new weight of a dopamine synapse kept the clipping of the old one

**Found by.** An independent test of the clients, in four of about a thousand random scripts that it compared with NEST.

**How it showed.** With a `deliver_interval` longer than the run, a weight of 0.1 drifted to `Wmin`, and was set to 1.5 before its source's next spike. NEST ended with 0.549, and Ranvier with 0.742.

**Cause.** NEST goes through all events since the source's last spike only at its next one, and so with the new weight. Ranvier takes each event when it comes, and had clipped the sum of the gains against the old weight.

**Fix.** Any chain of additions and clips is one clip and one addition. The rule for long intervals keeps the two bounds of that clip and the unclipped sum, and applies them to a weight that was set.

| option | why not |
|---|---|
| refuse a `set` within an interval | It would stop every script that normalises its weights, with the very interval that the manual advises |
| refuse only if a bound was met | The new weight may meet one that the old did not, so that needs the same variables |
| use the new sum for all weights | It needs two variables fewer, but changes the last bits of scripts that set nothing |

**Cost.** Four more variables for each synapse with a `deliver_interval` above 1. The default interval keeps its rule, since a `set` within one of those is refused.

**Test.** `test_a_new_weight_meets_the_bounds_anew` in `tests/pynest/test_dopamine.py`, also with weights above `Wmax`.
