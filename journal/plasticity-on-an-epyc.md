# Learning on an EPYC: blocks that are cut for a hot spot, and a save on several threads

**Decision.** A block with plastic synapses is cut until it would still fit into a thread's share if its population became four times as busy, unless that makes it 1.3 times as dear.
Up to four threads copy the weights of one block when the last state is streamed. The prices of rules as equations and of building are fitted. No bit changes.

**Where it stands.** The [wide blocks](wide-plastic-blocks.md) had made whole runs on 32 threads a quarter slower than 3e61681d. They are now level with it: from 3% quicker to 8% slower, by seed and by host.
One machine's share of 4 million neurons is 1.1 to 1.25 times as fast. **The aim of 2 times is missed,** and on this processor no change that keeps the bits comes near it.

Unless a table says otherwise, figures are from 32 otherwise idle virtual cores of an AMD EPYC (Zen 3: AVX2, 512 kB of second cache, two threads a core). Variants were switches in one build, and ran in turn.
Whole runs vary by about 4%, and shares by 10%. The networks are those of `examples/family.py --learning`, in which a spot of 15 Hz moves from area to area.

## The regression

300,000 neurons in 20 areas, for 2 s on 32 threads (seed 640211). Each change is by itself.

| s | from launch to exit | synapses | neurons | the save |
|---|--:|--:|--:|--:|
| 3e61681d | 7.1, 7.3 | 3.1, 3.2 | 0.53 | 2.3, 2.5 |
| wide blocks | 8.4 to 9.2 | 3.9 to 4.3 | 0.68 | 2.8 to 3.2 |
| blocks of at most 8,192 | 8.3 | 3.8 | 0.65 | 2.8 |
| no helping | 8.4 | 3.8 | 0.65 | 3.0 |
| no fetching during the rule's arithmetic | 8.5 | 3.9 | 0.69 | 2.8 |
| **a share is cut in four if that costs at most 30%, and not 5%** | 7.2 | 3.2 | 0.52 | 2.4 |

Both builds used the same processor time, 137 s against 140. So the loops were not slower, and threads were waiting. There was about one block for each thread, and a block in the hot spot took several times as long as a share.
Helpers could not mend that. The block's thread keeps its two largest projections, and the one from its own area is most of a hot spot's work. The work had been tuned on one machine's share, which has no hot spot.

**Cutting all shares in four would undo the gain on large networks.** There, blocks of 8,192 took 11 to 35% longer than wide ones. But such a share is mostly one population, so a hot spot lengthens all its blocks alike.
If a population has the part `f` of an engine's work and becomes `k` times as busy, a share grows by `1 + (k - 1) f`, and its blocks by `k`. So a block may take `(1 + (k - 1) f) / k` of a share. With `k = 4` that is
a quarter for one small area among many, and nearly all for a machine's share. `k = 3` was 9% slower in a slower build, and 6 was no quicker. Nor was a limit of 2 in place of 1.3.

**The save** was slower for the same reason. The last state is streamed in pieces of 128 to 256 MB, which is one or two wide blocks, and one thread copied each. On 8 threads, the wide blocks had gained 2 to 7% in the steps and lost 15% in the save.
Sharing a block's targets among threads took the save of 125,000 neurons from 1.50 s to 1.04 and 1.11, where 3e61681d took 1.46. On another seed it takes 1.2 to 1.4 s against 1.4 to 1.5. On 32 threads it changes nothing, since the disk is the limit at 1.8 GB/s.
Each thread searches all rows for its part, and ten of them spent 7 s of processor time on that. So there are at most four, which was not timed again.

## Why it is not twice as fast

The C program that set the aim needs AVX-512, and every EPYC that we were given lacked it. So it could not be run beside the engine. This is a share of 125,000 of 4 million neurons on 8 threads, with one delay and the multiplicative rule:

| | share of the steps' time | its limit |
|---|--:|---|
| the rule | 19% | about half is arithmetic: 19 multiplications and a division for each vector of four, on two ports. The rest is waiting in prefetches, which have half of this loop's samples on a Xeon |
| neurons and their drive | 14% | [tuned on this processor before](whole-runs-on-32-threads.md#the-neurons) |
| waiting for other threads | 15% | no order of the work changed it. On a Xeon all eight wait about equally, so it is no one slow block |
| reading, filling and writing the columns of a batch | 15% | |
| static synapses | 10% | [see their roofline](roofline-of-static-synapses.md) |
| the search for pairings | 10% | |
| finding rows | 3% | |
| adding events, and all else | 14% | |

A prefetch of a thin row stalls although nothing needs its result. Each such row lies on another page, so we take that for the walk through two levels of page tables in a virtual machine. There are no hardware counters to confirm it.
The exponentials and the power must keep their bits, and AVX2 has half the lanes, no masks and no compression. Halving all that only moves data would give 1.2 times.

| remedy | shares, ns an event | whole runs on 32 threads |
|---|---|---|
| Batches of 512 synapses, for a first cache of 32 kB | 16.8, 22.3 and 24.4, 25.8, against 16.4, 17.9 and 24.0, 25.7 | 6.5 s against 6.6 |
| Batches of 256 | 8% slower, in a slower build | 12% or more slower, in that build |
| Prefetches that bypass the outer caches | equal or slower, in a slower build | |
| No helping | equal | equal; up to 10% quicker on two hosts of four |
| Helping only with tasks of 3,000 events or more | equal | equal |
| A projection takes its spikes for 32 steps at once, past the step at which the caller may read the weights | 4% quicker on one seed of three, and else equal | |
| The same for 100 steps | 8% quicker there, and else equal | |
| It takes them only as far as the caller waits, so that the threads' bursts of work are even | equal, or slower | |

Running ahead of the caller would need a way back for a handover or a loss, which 4 to 8% do not repay. Helping stays for its 6 to 10% on a Xeon.

**What is still unbuilt of the C program** was judged by the same profile. One index for all blocks can save at most the 3% of finding rows and about as much of the waits, and takes 4% more memory.
Four spikes in a target's record can save the 1% that reading older ones takes. Expanding a round's weights in place of unpacking them by index can save 1%, and AVX2 has no such instruction.

## Fresh seeds

Three runs of each build in turn, on seeds that nothing had been tuned for, with the prices that were set by hand. All digests of the spikes were equal. The regions are those of [own rules](own-rules.md).

| | 3e61681d | now |
|---|--:|--:|
| a share of 4 million neurons on 8 threads, ns an event: seed 471203 | 22.4, 27.9, 25.1 | 19.9, 20.2, 26.4 |
| seed 88517 | 24.4, 25.4, 23.4 | 19.5, 21.0, 23.1 |
| seed 902664 | 21.6, 24.0, 23.6 | 20.9, 21.3, 21.8 |
| 300,000 neurons for 2 s on 32 threads (seed 259318), s from launch to exit | 6.5, 6.2, 6.0 | 7.0, 6.5, 6.5 |
| the same on another host, with all five fitted prices | 6.0, 5.8 | 6.0, 5.9, 5.9 |
| 125,000 neurons on 8 threads (seed 614077) | 6.7, 7.4, 6.8 | 6.8, 6.5, 6.8 |
| 96 regions for 2 s on 32 threads | 17.9, 20.8, 19.2 | 9.0, 9.0, 9.0 |
| 12 regions for 4 s on 8 threads | 8.9, 9.4, 9.4 | 4.3, 4.4, 4.4 |
| static, a million neurons for 1 s (seed 371950) | 0.87, 0.88, 0.93 | 0.87, 0.93, 0.92 |
| static, seed 452908, which had seemed slower | 5.60, 5.63 | 5.67, 5.68 |

Seed 640211 took 6.6 to 6.8 s against 6.2 to 6.6, 6.9 against 6.9 to 7.3, and 6.8 against 6.3, on three hosts.

These are single runs on one thread, from `tools.benchmarks.own_rules`:

| s for 2 s | 3e61681d | now |
|---|--:|--:|
| `stdp_synapse`, and the same as equations, with 8,000 neurons | 3.9, 6.1 | 3.3, 4.5 |
| `stdp_triplet_synapse`, and the same as equations | 4.4, 7.7 | 4.1, 4.3 |
| `stdp_nn_restr_synapse`, with 6,000 neurons | 7.2 | 7.2 |
| `stdp_dopamine_synapse` | 9.2 | 9.2 |

The last two hold several values in each synapse. Their synapses take 8 to 14% longer than they did, since each value is moved into and out of every round by itself, and their neurons and saves take less.

**Recording** a rule's weights in every step had become 1.2 times as slow as at 3e61681d, and a trace 1.3 times, in the time for synapses. Each sample worked out the variables of both neurons for each synapse, and copied the synapses aside value by value.
Now only the wanted variable is worked out, and the values are copied by columns. A run took 2.7 to 2.8 s against 2.9 to 3.0, in a version that copied whole records.

### Through the fronts, and beside NEST

100,000 neurons for 2 s on 32 threads (seed 528841), in seconds from the start of the process to its end:

| the command | `rv.run` | `ranvier.nest` | NEST 3.10 |
|--:|--:|--:|--:|
| 3.0, 3.1 | 3.7, 3.8 | 20.0, 21.2 | 58.1 |

NEST built for 18.6 s, ran for 37.0 and took 18.3 GiB, against 2.6. The twelve regions took 2.6 s through the command and 3.6 through `rv.run`. NEST has no such rule without NESTML.

**The script for NEST moves the hot spot by setting `I_e` between five calls of `Run`.** The first call takes 2.1 s with the launch, and each later one 3.3 s, of which the steps are 0.4. The front makes each long `Run` a launch of its own, which loads all weights and commits them at its end.
Counting the synapses for `num_connections` takes most of the 3.3 s of building.

### Beside Auryn and Brian

These ran on the Xeon of [the wide blocks](wide-plastic-blocks.md), in turn on the same cores, while its other cores compiled. The network is one region, with delays of 0.8 ms and pairwise Bernoulli connections.
Auryn has it as `TIFGroup`, `TripletConnection`, `SymmetricSTDPConnection` and `PoissonStimulator`, with `-O3 -march=native -ffast-math`, in single precision and over MPI. Brian 2.9 ran in its C++ mode with OpenMP.
Their delays are axonal. The rates agreed within 2%. Building and compiling are left out. Ranvier's time includes committing its weights, which the others do not save.

| wall seconds for a biological second, three runs | Auryn | Brian | 3e61681d | now |
|---|--:|--:|--:|--:|
| 5,000 neurons with 500 inputs, one core | 0.85 to 0.90 | 1.6 to 1.7 | 1.0 | 0.43 to 0.46 |
| 25,000 with 1,250 inputs, one core | 6.5 to 7.3 | 17 to 19 | 9.2 to 10.0 | 3.8 to 4.4 |
| the same on four cores | 2.0 to 3.0 | 13 to 15 | 2.2 to 2.6 | 1.0 to 1.1 |

So a user's own rule takes 0.5 to 0.6 of Auryn's time, where the aim was half.

## Measured again at 655df5a9

Three runs of each release build in turn, on seeds that were drawn for this table. The host withheld up to 1.7% of the cores' time, and runs of one build differ by up to 44%.
The digests of all whole runs were equal, and so were the share's counts of spikes.

| s from launch to exit | seed | 3e61681d | 655df5a9 | old median over new |
|---|--:|--:|--:|--:|
| 300,000 neurons for 2 s on 32 threads | 361950 | 6.0, 5.3, 6.7 | 5.9, 5.9, 5.8 | 1.02 |
| | 900048 | 5.3, 5.5, 6.7 | 6.5, 6.0, 5.7 | 0.91 |
| 125,000 neurons for 2 s on 8 threads | 387396 | 5.1, 5.2, 6.2 | 5.1, 5.2, 4.5 | 1.02 |
| | 571196 | 4.9, 4.8, 6.5 | 6.0, 5.4, 5.4 | 0.90 |
| 96 regions for 2 s on 32 threads | 920105 | 23.5, 19.1, 22.0 | 7.2, 7.8, 9.6 | 2.8 |
| | 485895 | 20.6, 22.9, 21.9 | 7.6, 8.5, 11.0 | 2.6 |
| 12 regions for 4 s on 8 threads | 628414 | 11.1, 10.0, 9.2 | 3.7, 3.9, 3.8 | 2.6 |
| | 899607 | 9.0, 11.2, 9.9 | 4.0, 4.0, 3.9 | 2.5 |
| static, a million neurons for 2 s on 32 threads | 803197 | 3.0, 3.7, 3.7 | 3.0, 3.3, 3.6 | 1.10 |
| a share of 4 million neurons on 8 threads, in ns an event | 58897 | 21.5, 28.9, 26.7 | 20.4, 23.6, 26.1 | 1.13 |

**Only the regions differ by more than the runs vary.** They are 2.5 to 2.8 times as fast, where the aim was 3. The 96 take 3.4 GiB in place of 8.6, and their save 1.5 to 1.8 s in place of 6.0 to 6.9.
Whole runs with built-in rules take the same memory as before, and their medians are from 2% quicker to 11% slower. The aim of 2 times is still missed.

**The static models of the README's table are level with 3e61681d,** within a wide spread. That was checked on another host, since they had come out slower than at f5165145, as had NEST.
At f137b61f, the quickest and the slowest runs took 0.46 and 0.80 s a biological second for the microcircuit, against 0.44 and 1.29. The small model of 32 areas took 0.49 and 0.66 against 0.45 and 0.99, and the full one 56 and 66 against 56 and 69.
The small one's memory was 159 to 181 MiB in both builds, where f5165145 had taken 119. That rise was not traced.

## The prices

`python -m tools.benchmarks.prices --first 301 --only plastic_row_ns plastic_ns equations_ns equation_cost_ns plastic_build_ns` gave them. The static prices stay, since [they decide what is stored](fitting-the-prices.md#stored-rows-from-whole-runs).
The fit now has users' own rules among its networks, warms up until most sources have fired, and leaves out pieces that run away.

| ns | by hand | fitted |
|---|--:|--:|
| a row | 24 | 61 |
| an event | 18 | 16 |
| more for equations, and for each unit of their cost | 2.8, 9.5 | 3.4, 4.5 |
| building a synapse | 36 | 22 |

| estimate over time for the held-out networks: least, median, greatest | by hand | fitted |
|---|---|---|
| built-in rules | 0.72, 0.92, 1.73 | 0.66, 0.90, 1.59 |
| own rules | 1.07, 1.22, 1.34 | 0.99, 1.12, 1.22 |
| rules with several values in a synapse | 1.06, 1.91, 2.30 | 0.87, 1.24, 1.62 |
| building | 0.19, 2.00, 2.41 | 0.11, 1.22, 1.47 |

**Only the prices of equations and of building were taken,** and the table's errors were not worked out again for that mix. The fitted row and event foretell built-in rules no better than the old ones.
A fit of all prices on other seeds gave 33 and 19 ns for them, so the two are poorly told apart. With all five prices, two tests of `crates/plan/tests/plan/lasting.rs` also failed: a plan was uneven by 1.46 where 1.4 is allowed, and slow machines caused a move.
With the three that were taken, all tests of `plan` pass. The least value for building was not traced.
With the old prices `plan` foretold 6.9 s for the 300,000 neurons, which took 6.5, and 14.3 and 8.2 s for the regions, which took 9.0 and 4.4. It assumes 10 Hz for neurons as equations, and these fire at about 3.6.

## A wrong turn

To save time, one comparison was built with `lto = "off"`. That also ends inlining across the units of one crate, and made the engine up to twice as slow. Its figures are used above only where it says "in a slower build".
