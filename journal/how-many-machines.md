# How many machines should work

**The question,** written before the machines were borrowed. The planner gives the long target 24 to 28 of 32 machines, and [the steps were no quicker than on 18](where-the-time-goes.md). Those runs were on different hosts.
On one cluster, in turns: which number is quickest for each target, and do more frequent batches, or several ranks on a machine, shorten the waits?
One host cannot play the spells in which other hosts take cores away, and a choice among 32 machines takes 32.

**Decision.** The planner's choice stays. Between 10 and 24 machines the number matters less than the minute in which a run is made. What made that difference was [sleeping cores](cores-that-stay-awake.md).

The seeds were fresh: `memory.py 463088 --regions 96` and `learning.py 675093 --neurons 4000000`. The number was forced in the planner, which still took the least late machines, and there were no new plans.
Each figure is one run, in seconds a biological second. The long runs took 5 biological seconds and had the same digest, and the large ones were stopped after 20 s of steps. It took 72 core-hours, on Zen 4. The build had `lto = "off"`, which [slows the engine](plasticity-on-an-epyc.md#a-wrong-turn) and so favours more machines.

| working machines | 7 or 8 | 10 | 12 or 13 | 16 | 18 | 24 | 28 | 32 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| long | 3.5 | 2.5 | 4.8 | 2.5 | | 5.2, 1.7 | | |
| large | 37.5 | | 21.4 | | 24.5 | 34.4 | 44.7 | |
| long, with the cores awake, on another cluster | | | | 2.2 | | 2.4 | | 4.3 |
| large, likewise | | | | 20.7 | | | 20.9 | |

The planner took 24 for the long target on the first cluster, and 18 on the second.

- **Each slow run had one to three machines that lost 2 to 4 of their 8 cores.** On 10 machines, whose cores were busy for 85% of the time, none lost over 0.2. That was the clue.
- **The large target is bound by its engines on 12 machines,** whose cores were busy for 50 to 85% of the time. More machines shorten the work and add as much waiting.
- **A batch four times in a lookahead, in place of twice,** took 4.2 on 16 machines, but one of them was in a bad spell. It showed no gain, and was not repeated.
- **Four ranks of two threads on each machine** had not finished after 47 s. A rank's threads take over each other's work, and ranks cannot.

We had meant to put the hosts' spells into the planner's play, so that it would take fewer machines. With the cores awake, 16 and 24 differ by less than two runs do.
