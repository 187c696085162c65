# Areas that short delays join share a machine

**Decision.** Once a first plan has evened out the work, whole areas are swapped between its machines so that fewer short delays cross them. No rank gets over 1% more work in any phase, or more state, than the fullest had.

**The problem.** On 32 real machines the long target used 18, each with five or six of its 96 regions, and they waited for 41 to 50% of the time. The planner took any two regions to be equally well apart.
Delays between regions are 4 to 20 ms, and the shortest between two machines says how far one may run ahead of the other, and how often they send.

**Options.** The forecasts play the delays that were measured in that run.

| | pairs of machines that are tied | the shortest tie, and the 9th, 21st and 41st shortest, ms | forecast of the steps on 18 machines; on 28 |
|---|--:|---|--:|
| even work only | 175 | 4.1, 4.8, 5.6, 6.9 | 16.7 s; 22.1 s |
| **annealing, with each swap aimed at a neighbour's machine** | 156 | 5.4, 7.1, 7.8, 9.3 | 15.0 s; 15.8 s |
| annealing with random swaps, in Python and with six times the tries | 146 | 5.4, 7.1, 7.8, 9.4 | |

A library such as METIS balances one or a few weights to within some percent, in C. Here the limits are by phase and by machine, and the layout to keep is given, so swaps were the smaller piece of code.

**What failed.** At first the play had to confirm each new layout. It takes a few hundred steps, which is three to twelve lookaheads of such a model, and it turned down two good layouts of six by chance.
A swap cannot add load beyond the fullest rank's, so the weight of the ties decides alone now.

**Limits.** Areas that are cut stay where they are, so the large target gains nothing. Plans after a loss or a move keep what they can of this layout, and do not improve it.

**On real machines** [the steps took as long as before](where-the-time-goes.md#with-a-smaller-state-partitioned-regions-and-the-quicker-engine), on other hosts and on more of them. So the gain is only a forecast so far.
