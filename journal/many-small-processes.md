# Many small processes on many machines

**Decision.** Where ranks outnumber their machine's cores:

- a group with a heavy input gets only as many ranks of a machine as it has cores, and the other ranks get a quiet group;
- no rank takes the core from another, and each lets the others take their steps before it prepares its next ones;
- the machines of a group exchange as a mesh, and the ranks within each through a hub.

**The problem.** On 32 machines of 8 cores, a biological second of `halvard-full` took 54 s as 1,024 processes and 22 s as 32. On another cluster, 8f37f271 took 33.6 and 21 s.
The plans used only 11 and 14 of the machines. The aim is 1.3 times. Besides, 512 ranks on one host took 1.2 times as long as at 3e61681d.

"Ranks wait for 77% of the time" misled us at first. With four ranks on a core, three quarters is the least possible. The cores of the 14 machines were busy for 54 to 82% of the time, so the run needed more machines, and the plan saw no gain in them.

## Why the plan took so few machines
We planned again with the delays that the cluster had measured, and got the same 14. These are the forecast's prices, in core-seconds a biological second:

| | all its neurons | each further rank |
|---|--:|--:|
| the busy area | 121 | 2.8 |
| an area that the busy one feeds | 20 to 61 | 0.7 to 1.0 |
| any other | 15 to 40 | 0.4 to 0.5 |

A rank looks up every spike that reaches its area, and draws the whole of each tile that it has a part of. So a further machine for the busy area brought 32 ranks with 90 core-seconds of such work, and took over less than that.
The area stayed on two or three machines, and no plan could be quicker than those. The cut by neurons of [the earlier entry](ranks-that-take-turns.md) helps only where one machine holds several areas.

| option | |
|---|---|
| leave the surplus ranks without neurons, or give them a few each | the quickest, but those would be processes in name only |
| run a machine's ranks as threads of one process | `--ranks` would no longer mean processes |
| **give the surplus ranks a whole quiet area** | each has real work, and only machines that are in lock step anyway share that area |

So the search makes a second set of layouts (`search/crowding.rs`). It packs as if each machine had one rank a core and a fixed cost, moves a quiet area to the slowest bin, and cuts the heavy and the light groups apart.
The surplus ranks get at least a tenth of their bin's work. The forecast chooses between these layouts and the others.

| forecast with the delays of two real runs | working machines | s a biological second |
|---|--:|--:|
| 32 processes | 24, 24 | 13.0, 13.5 |
| 1,024, before | 14, 14 | 25.9, 27.5 |
| 1,024, with the busy area on 8 ranks a machine | 18, 18 | 21.5, 22.5 |

Those are forecasts. A test on 6 cores kept the old layout, so only real machines can time the new one, and they had not when this was written.

**Without the new layout, the aim is missed on real machines.** These are single runs with `--no-replan` on a third cluster, where 32 processes took 19.7 s:

| 1,024 processes | s a biological second |
|---|--:|
| 8f37f271, on 14 machines | 42.5 |
| with the changes of the next section, on 14 | 39 |
| the same with `--pattern hub` | 41 |
| that with `--placement area`, on all 32 | 32.5 |

So the forecast underrates what further machines gain, by a fifth or more. We have not found which price is wrong.

## The cost of a round
- **A rank that woke its peers lost its core to the first.** Hubs spent a quarter of their time "exchanging", with the other children still asleep. Ranks that take turns are now of the kernel's batch class, which takes no core by waking.
- **Preparing came before the steps of others.** A rank took its two steps, and went on to prepare the next while three others on its core had yet to step. So the machine's spikes left only when nearly all work of the round was done, and nothing
  was left to do while they travelled. A rank now yields its core once before it prepares. Often its spikes have come by its next turn, and then nobody has to wake it.
- **Spikes crossed the network twice.** More than 16 ranks on a machine made the pattern a hub, although only one rank of each machine is in a group's mesh. Below that rank were two levels of 16.
- **The progress thread** asks for time slices of 0.1 ms, with which a recent kernel lets it go first.

The variants were switches in one release build, and ran three times in turn on 32 quiet cores of an EPYC. The figures are seconds a biological second, and all digests were equal. The host was busy during the first round.

| on one host | `halvard-small`, 512 ranks | `halvard-medium`, 128 ranks |
|---|--:|--:|
| before | 19.1, 16.9, 14.0 | 18.6, 16.2, 16.0 |
| the batch class alone | 21.0, 15.6, 14.3 | 17.2, 15.0, 14.3 |
| the yield alone | 20.2, 15.5, 14.5 | |
| **both** | 18.4, 14.7, 13.9 | 15.0, 13.3, 13.0 |
| both, and no preparing (not kept) | 17.5, 14.7, 14.6 | 17.0, 13.8, 13.1 |
| 32 threads | | 8.9, 7.4, 7.5 |

| 4 test hosts of 8 cores with played-back delays, all in lock step (two areas, 500,000 neurons) | |
|---|--:|
| 1 rank of 8 threads | 42.8, 39.1, 43.8 |
| 32 ranks, before | 55.4, 46.1, 45.3 |
| **32 ranks** | 48.9, 37.0, 38.3 |
| without the yield | 47.4, 49.0, 48.8 |
| without the batch class | 48.8, 38.5, 45.8 |
| with a hub between the machines | 40.2, 41.5, 38.6 |
| with two levels in a machine | 41.7, 46.6, 38.9 |
| without the short slices | 40.4, 38.6, 44.6 |
| with [awake cores](cores-that-stay-awake.md) (not kept) | 49.1, 42.8, 44.1 |
| those, and a sleep of 50 µs in place of the yield (not kept) | 63.1, 47.7, 48.9 |

Only the yield stands out from the noise there, since each launch begins elsewhere in the recorded delays. We kept the routes because they save three of the six hops on a spike's longest way.

**A few ranks that take turns now use a hub too.** On 4 cores, a tenth of the microcircuit took 1.1 to 1.3 s on 8 ranks, against 1.2 to 1.9 with the mesh, and 1.4 to 2.0 against 2.3 to 2.8 on 16. `halvard-small` gained a tenth on 16, and nothing on 8.

**What it costs.** A rank that gives way gives way to other programs too. With 24 ranks on 6 cores, `halvard-small` went from 5.9 to 4.8 s alone, and from 9.8 to 9.1 beside two busy loops, but from 12 to 20 beside six.

## The regression on 512 ranks
Times on a shared host differ by more than the regression does. So the builds ran side by side on the same 6 cores, with 96 ranks each, and we compared their processor time.
997cd109 took 1.14 to 1.16 times that of 3e61681d, and 8f37f271 only 1.05 to 1.08, with as many switches of context. The profiles are flat, and no function accounts for the rest.

**With the changes above it is gone.** Release builds ran four times in turn on 32 quiet cores, with equal digests. These are the seconds of whole runs:

| | 3e61681d | fc68d95c |
|---|--:|--:|
| `halvard-small`, 300 ms on 512 ranks | 4.64 to 4.84 | 4.38 to 4.76 |
| `halvard-medium`, 200 ms on 128 ranks | 3.65 to 3.71 | 3.11 to 3.22 |
| the same on 32 ranks | 2.11 to 2.23 | 2.20 to 2.22 |
| the microcircuit, 200 ms on 128 ranks | 1.04 to 1.11 | 0.95 to 1.02 |

## Tried in vain
With 16 ranks on a core, a rank's turn takes 100 to 200 µs, where its share of the work takes 22 in a warm cache. These did not change that by more than the noise:

| | s a biological second, in two rounds |
|---|--:|
| as it was | 17.7, 17.7 |
| the heap in huge pages | 19.4, 17.3 |
| the same addresses in all ranks, so that they might share the processor's tables of branches | 17.1, 16.0 |

Direct exchange among 24 ranks on three test hosts took 1.5 times as long as groups.

## What stands in the way
By the forecast, the busy area's machines and that of the largest area that it feeds each compute for 15 s, against 11 as threads. A tile cannot be drawn in part, and has thousands of neurons where a rank has 2,000 to 8,000.
On one host, `halvard-medium` still takes 1.5 times as long on 128 ranks as on 32, and 1.75 times as long as on 32 threads.
Machines with several ranks also have no awake cores, which a busy host makes dear.

The tests are in `crates/plan/tests/plan/crowding.rs`, and `a_spike_crosses_the_network_once_however_many_ranks_a_machine_has`. The scheduling has only a test of its system call, since its gain is a time.
