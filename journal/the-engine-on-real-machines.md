# Why the engine is slower in a run on real machines than alone

Its conclusion no longer stands: most of the time that the hosts took was [the waking of cores](cores-that-stay-awake.md).

**The question,** written before the machines were borrowed. In the large target on 32 machines, the threads were busy for 45 to 130 ns an event, and 76 in the mean. One machine's share takes 15 to 20 by itself.
Most of the waiting is for those engines. Is it the hardware, cores that have slept and lost their caches, the tunnels' work on the same cores, or short batches?
One host has no hypervisor that takes idle cores away. Eight machines are the fewest that show the spread between hosts, and they take a quarter of the model.

**It is the hosts, and mostly a few of them.** These were EPYCs, and it took 5 core-hours. Each machine first ran one real share of the large target by itself, with `one_rank`, all at the same time.
The figures are ns of the threads' time for an event, and in brackets the part in which they delivered.

| machines | 8 threads | again | 4 threads | another share, 8 threads | the host took, of the time in which its cores had work |
|---|--:|--:|--:|--:|--:|
| the best | 20 (14) | 24 (17) | 19 (14) | 18 (13) | 6% |
| the next four | 26 to 31 | 27 to 36 | 26 to 37 | 20 to 28 | 1 to 16% |
| one with a short spell | 29 | 30 | 98 (52) | 28 | 22% |
| one with a long spell | 298 (68) | 66 (28) | 51 (30) | 26 | 52% |
| the worst | 260 (82) | 233 (65) | 102 (50) | 156 (46) | 62% |

- **A host that takes 60% of the cores makes the engine eight times as slow,** and not 2.5 times. A block's thread loses its core for milliseconds, a round takes about one, and the other seven threads wait for it in nearly every round.
  Half the threads are no quicker on the clock. So such a machine has to be left out, and nothing in the engine can mend it short of computing a block twice.
- **The measurement of delays finds those machines.** A run of a quarter of the target then worked on four of the eight, and left out the last three rows.
- **On sound machines a run costs what the engine does alone:** 31 ns an event with 250,000 neurons each, and 6.3 s a biological second, of which 1.6 were waiting. In the profile the tunnels took under 2%, and threads that spun while they waited about 20%.

So our guesses about cold caches and short batches were wrong, at least at this size. On 32 machines even the best took 54 ns, and we do not know whether those hosts were busier or our own machines shared them.

## What that means for the large target

Its hot area lies on three to five machines, and at 55 to 120 ns an event they alone need 25 to 40 s for a biological second. The run took 15 s a biological second until an area first turned hot, and 27 to 55 afterwards.

| remedy | result |
|---|---|
| Plan for twice the work, or for stalls in 30% of the time | With the recorded delays, the forecasts for 18, 24 and 28 machines stay within 15% of each other, and the hot areas get about one machine more. Not run, since two real runs differ by more |
| Relieve the slowest machines | The run's own commit, fed to the balancer, charges no machine more than 3% of the time. By hand, replacing the two slowest would have saved about 16 s of 170, and cost 8 |
| Use fewer machines | The hot areas then have fewer cores: the forecast for 14 is 14% longer |

What is left is a quicker engine, and hosts that take less.
