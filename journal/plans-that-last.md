# Plans that last

**Decision.** Where building and sending the stored synapses would take more than a second, a plan is judged by the whole rest of the run: building, the steps of each announced phase, the last save, and one loss.
Groups that are busy together form a layer, and each layer may be cut among all ranks. No machine gets over 1.3 times its share of the state.
The layers are now cut within [pools](pools.md), and the balancer [has been made robust](one-regression.md).

**The problem.** For 4 million neurons that learn, on 32 machines 2 ms apart, six seeds used 18 to 26 machines, and the largest rank had 2.2 to 3.8 times the mean memory. The plan was made for the first phase and left hot spots to the balancer.
But such a move takes many seconds, and the balancer hears nothing between commits.

| option | |
|---|---|
| whole areas, packed by their mean or peak rates | Kept as candidates. Few machines wait for each other, but the busiest has 3 to 5 times the mean work |
| each rank has a slice of every population | Even, but a rank looks up all spikes for two pieces of each area, and a lost rank can be dealt out only as slivers of all of them |
| **layers** | Only areas whose work changes are cut widely. The forecast's busiest rank is within 1.1 to 1.25 of the mean in each phase |

All six seeds now use 32 machines at 0.2 ms, with the largest rank within 1.16 of the mean memory. That is the forecast; no real run of that size has been made.

**The price is lock step.** At a round trip of 2 to 3 ms, 32 machines that share areas with delays of 0.5 ms are forecast to wait for most of each step, and uneven plans came out up to a tenth quicker on paper.
We first let the forecast choose. On 8 real machines it chose whole areas, because it priced the work 3.2 times too low, and states of 1.1 to 2.8 GB. After a loss one machine had 4.4 of 14 GB, and took 35 s to load them.
Hence the bound, and the plan is made for 1.5 times the work.

**Layers then lost on those machines.** The states were 1.73 to 1.86 GB, but the steps took 134 s, against 8.5 to 10 s a biological second with whole areas while nothing was being saved. Each is one run. The forecast, 110 s, has the two nearly tied, so no constant mends it.
One machine computed for 96 s where its equals took 52 to 73, since its host took 17% of its time, and it had the longest round trips. Even that one waited for 38 s, or 1.9 ms a round. An even plan has no slack for such a machine.
**These come first:** timings that reach the balancer without a commit; a batch for every step on the tightest links, which hides more of the latency; and a pool of a few machines that share only the hot areas, with the others whole.

**After a loss** the same forecast compares heirs: the idle machines, the 1, 2, 4… least loaded, and those that have the rest of the same groups. Each layer's orphans are dealt out by themselves, so the plan stays even in every phase.

## The prices

On 32 quiet cores, `tools/benchmarks/forecasts.py 8401 8402 8403 --duration 2000 --machines 1 4` gave these seconds for the steps, before the fit.

| | foretold | measured |
|---|--:|--:|
| one machine of 32 threads | 2.3, 2.2, 1.9 | 4.3, 2.8, 2.6 |
| four of 8 | 2.0, 1.6, 1.7 | 6.3, 3.8, 4.9 |

So a plastic event now costs 19 ns and not 12, and 1.9 times that in a rank with peers. We put that down to its short batches, but have not shown it. The state was foretold within 3%.
The memory of one machine was foretold 1.6 times too high, since it counts a copy that a run with one commit never makes.

## One machine of four at half speed: the aim of 85% is missed

`tools/benchmarks/slow_machine.py MODEL --cores 4 --seconds 10` on a quiet host, for `family.py` with 400,000 neurons, once each. The runs are short, so they also count how late the balancer is.

| seed | half its cores are taken | a busy loop on each of its cores |
|---|--:|--:|
| 13, with 20 areas | 79% | 62% |
| 7, with one | 67% | 39% |
| 11, with 8 | 58% | 28% |

With busy loops the machine is not half as quick but a sixth, and stays the slowest when it has half the neurons. Probably its engine gives up threads, which is no use when every core has a rival. Doing without it would give 75%.
The price of a move also grows with all the time that has gone on storing synapses, so the second move came late.

In the simulated cluster, where half speed is just that, seven networks keep 79 to 88%. Two remedies were tried there:

| | |
|---|---|
| a fifth of the price of the smallest move | no change, and more neurons moved after a loss |
| under a third of the price of moving, and a margin of 1% for 3% | 82 to 88%, and five other tests failed: it chased bursts |

**The balancer is fragile, and the engine's prices are stale for that reason.** Drawn synapses have become cheaper: 0.35 ns for a word and 2 for a row, where `layout/cost.rs` says 0.55 and 3. A neuron takes 1.5 ns, and not 1.3.
With the new prices of synapses, a hot area's machines were believed up to a quarter off their equals, and three tests failed. These remedies were tried, the first two on 13 seeds of the simulated noise:

| | | kept |
|---|---|---|
| a change of rates is never put down to a machine's speed | seeds that miss a bound for an unannounced hot spot fell from 12 to 6 | yes |
| neurons count as unusual from a factor of 1.2, not 1.5 | a slow machine is relieved within the bounds for 9 seeds, and for none before. The test's own seed gives 1.227 against 1.2 | no |
| the plan chooses stored or drawn by a rank's size | it mended the test with 1,000 ranks | no |

So the three prices were taken back, and the last two remedies with them. The history has all of it. The tests hold for their seed and these prices, and two of them failed for most other seeds at the new ones. Make the balancer robust, and then put the prices right.
