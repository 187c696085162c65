# Wide plastic blocks, a pipeline of fetches, and helpers

**Decision.** A block with plastic synapses has up to 16,384 neurons, in segments of 8,192. A target's trace and its two newest spikes are one record of 16 bytes.
Each round of pairings is packed, and the rule computes it four vectors at a time. The rows of the next batch, and the index of a later projection, are fetched during that arithmetic.
An idle thread takes whole projections of a busy block. No bit of a spike, a weight or a saved state changes. It replaces the bursts of [thin plastic rows](thin-plastic-rows.md),
and the columns of [pairing in vectors](pairing-in-vectors.md).

Its pipeline of fetches [has since been replaced](fetching-in-bursts.md).

**Where it stands.** A machine's share of a learning network of 4 million neurons is 1.2 to 1.4 times as fast, and small whole runs 1.0 to 1.2 times. **The aim of 2 times is missed.**
On these cores the C program that set the aim gains only 1.6 to 1.8. On a Zen it gained 2.2, but [whole runs there](#whole-runs-on-an-epyc) **gained nothing on 8 threads, and lost a quarter on 32,** until [blocks were cut for a hot spot](plasticity-on-an-epyc.md).

## The problem

One machine's share of a learning network of 4 million neurons took 24 ns of a thread for each synaptic event on a Zen 5. A stand-alone C program with the same formulas took 11.
It has one tile for each thread, 16-byte targets, one index for all tiles, and threads that help each other. This entry is about bringing those four into the engine.

All figures here are from virtual cores of a Xeon (model 207, 2 MB of second cache, about 2.7 GHz) whose other hyperthreads were mostly compiling. There are no hardware counters.
The same program varied between 20 and 35 ns within an hour, so variants ran in turn, and we compared their profiles function by function. The figures are ns for an event of any kind, of which 68% are plastic.

```sh
python examples/family.py --learning SEED --neurons 4000000 > model.json
cargo run --release --example one_rank -- model.json FIRST_E,FIRST_I 100000,25000 10000 8 auto
```

## The roofline

Memory would allow 1.3 to 2 ns. On these cores the limit is elsewhere, as a few small loops in C showed:

| | ns |
|---|--:|
| one operation on 512 bits, in eight independent chains | 0.35 to 0.44 |
| a record of 16 bytes from the second cache, put into a vector | 1.2 to 1.3 |
| the same, copied to two columns by scalar loads and stores | 1.6 to 2.2 |
| filing an event in one of 48 buckets, all in the first cache | 0.9 to 1.2 |
| adding it to one of 8,192 sums | 0.8 to 1.0 |

So a core retires about one vector operation a cycle. Eight plastic events need about 190 of them under the power law, of which 105 are its logarithm and its three exponentials, whose bits must stay.
With the target, the filing and the sum, that is 12 to 13 ns for a plastic event, and 8.5 for an event of any kind. Static synapses and the neurons add 5 to 7.
The C program is the practical mark. **It is only 1.6 to 1.8 times as fast as 3e61681d here:** 12.0 against 19.7 ns while the host was quiet, and 15.8 against 28.8 while it was busy.

## What each change gained

| change | measured in | before | after |
|---|---|--:|--:|
| The 16-byte record, two depths in a pass, packed rounds, long rows copied whole, and the pipeline of fetches | the plastic kernels on 8 threads, in blocks of 7,168 | 12.8 | 11.6 |
| Blocks of 32,768 in place of 8,192 | finding, listing, fetching and numbering rows | 3.0 | 1.3 |
| The same | filing, adding, and reading targets | 5.3 | 6.2 |
| Helpers | everything, on 8 threads, twice each | 23.6, 25.2 | 22.1, 22.6 |
| Events of one delay are picked by segment, and filed in runs | filing, with constant delays | 1.1 | 0.65 |
| Each event asks for its bucket's line | filing | 2.0 | 1.8 |
| The next chunk is fetched while one is added, and not before | adding | 1.35 | 1.15 |

The parts of the first row were built together, since each needs the others' layout. Within it, finding rows went from 1.5 to 0.8 and 0.3 of waiting, and reading and writing them from 6.2 to 4.2 with the targets.
A sixth of the rule's time is now spent waiting for its prefetches.

**The width.** Rows between areas have 2.7 synapses on 8,192 targets. A wider block saves rows, but its targets, sums and buckets leave the caches sooner. Blocks of 16,384 and 32,768 took the same time within the noise.
We kept the narrower, since a block is built, saved and moved by one thread. A share is cut into smaller blocks only if the estimate rises by at most 5%, where it used to be cut down to rows of 16.

**Segments.** A static synapse has 13 bits for its target, and an event on its way has those and 51 for its count. A wider field would have changed the sums' quantum, and so the bits.
So static synapses are drawn and stored by segment, and plastic events wait in a bucket for each step and segment. A population with a list, a rule of distance or short-term plasticity for each synapse keeps blocks of one segment.

**Helpers take projections, where the C program's take batches.** A projection has its own table, so it can be handed over whole, without `unsafe` and without a lock on any row. The block's thread keeps the two largest.
A block with fewer than three projections therefore gets no help, and is split as before if the others wait for it.

## What was not built, and why

| | the measurement |
|---|---|
| One index for all blocks | The C program takes 11.6 to 11.7 ns with it, and 11.6 to 11.9 without, apart from waiting. All that the engine still spends on its own indices is 0.3 to 0.6 ns. Saving and recording need a table's own index, so a second one would add 4% to the memory |
| Four spikes of 16 bits in a target's record | Two of 32 bits need no ageing of the steps, and no second path for long delays, short steps or silent sources. Reading the older ones takes 0.2 to 0.3 ns |
| One row for all of a source's projections | A block has one population, so a source rarely has two plastic projections onto it. The C program's static synapses share the row because its tiles mix populations and it stores them all |
| Expanding each round's weights back in place of indices | Packing and unpacking take 0.6 to 0.8 ns. By count, compressing and expanding would save half of that with AVX-512, and nothing with AVX2 |

## Tried without gain

| | result |
|---|---|
| Batches of 320, 448 or 512 in place of 992 | Equal |
| Writing long rows back by masked vectors | 0.54 against 0.48 one by one. It is in the history, with its `unsafe` |
| Reading the targets inside the search's loop | Equal |
| Streaming the targets in before a window; asking for a batch's lines a second time, for the first cache | Equal |
| Pushing used rows out of the second cache by `cldemote` | It takes 0.8 ns, and nothing else gets quicker |
| Filing in two passes, or only once 6,000 or 30,000 events have gathered | 10 to 20% slower; equal |
| Chunks of 32 events in the buckets | 1 ns slower |
| Adding the inhibitory sums densely | What one loop saves, the next loses |
| All of the heap in huge pages | 5 to 10% in two pairs of runs, and 5% in the C program. It is the allocator's matter, and would raise the memory of small runs |
| Sorting a table by two digits of the place, when it is built | 20% slower to build |

**The wrong guesses.** The first was that the waits for rows were the cost, since a quarter of the old profile lay there. Once they were hidden, most of that time came back in the loops around them.
A hyperthread that waits leaves the core to its sibling, so on busy cores only fewer operations help, and interleaving four chains gained nothing either. The second was that the C program's factor of two would carry over.
Of the 2.6 ns that the engine is behind it, most is in neurons with exact Poisson drives and in static synapses that are drawn, neither of which it has, as [the last table](#what-still-stands-in-the-way) shows.

Four inlined copies of each formula, with a fused multiplication in software for CPUs without one, took over two minutes to compile with debug assertions. That function is now out of line.

## Shares and whole runs

Fresh seeds on 8 threads, two runs of each in turn, while the host was fairly quiet. The engine before is that of 6eb08268, which had the plastic path of 3e61681d, built with the same options. The counts of spikes were equal.

| neurons of 4 million | before, ns an event | now | of that in delivery | build, s | memory, GB |
|---|--:|--:|---|---|---|
| 125,000, one delay, multiplicative rule | 18.2, 18.6 | 15.5, 15.3 | 13.1, now 10.0 | 0.70, now 0.60 | 2.43, now 2.37 |
| 125,000, normal delays, power law | 24.8, 24.6 | 20.5, 19.9 | 15.7, now 12.5 | 0.76, now 0.66 | 2.83, now 2.78 |
| 125,000, uniform delays, power law | 18.7, 18.7 | 15.0, 15.6 | 14.1, now 10.9 | 1.77, now 1.69 | 2.83, now 2.77 |
| the same with AVX2 | 20.2, 20.9 | 18.2, 17.9 | 15.8, now 13.2 | 1.74, now 1.68 | |
| 125,000 in an area at 15 Hz | 15.1, 14.6 | 12.6, 12.6 | 12.9, now 11.1 | 1.13, now 1.12 | 2.81, now 2.81 |
| 250,000 | 21.2, 23.2 | 16.9, 17.3 | 16.7, now 12.3 | 1.74, now 1.75 | 5.75, now 5.61 |
| 500,000 | 20.2, 20.0 | 16.2, 16.0 | 17.0, now 13.1 | 2.72, now 2.62 | 11.2, now 10.9 |

While the host was busy, the share that the work was tuned on went from 30.9 to 22.3.

Whole runs of the command on 8 threads, against 3e61681d, from launch to last commit. Only the old build had link-time optimisation. All digests were equal.

| s | before | now | saving |
|---|--:|--:|---|
| 60,000 neurons with a moving hot spot, 2 s | 2.86, 2.43 | 2.39, 2.38 | 0.4 both |
| 150,000, 1.5 s | 4.00, 3.99 | 3.64, 3.59 | 1.0 both |
| `hpc-benchmark.toml`, 0.5 s | 1.29, 1.21 | 1.08, 1.09 | 0.2 both |

Static networks take the same time: 4.4 to 4.6 ns an event on the microcircuit before and after, and 1.2 on `brunel.toml`. `song.toml`, which has one plastic neuron, was a tenth slower as long as the targets'
references were counted in each step. Now they are lent only while tasks are open, and it is as fast as before.

52 random models with all four built-in rules, up to 40,000 neurons in a population, axonal delays and three step sizes gave the spikes and weights of 3e61681d. Each was stopped at a random time and went on with other threads and ranks.

## Whole runs on an EPYC

An idle machine of 32 cores, and seeds that nobody had seen. Seconds from the launch to the last commit, for three runs of each build in turn. All digests of the spikes were equal.

| | 3e61681d | 988d9aa0 |
|---|--:|--:|
| built-in rules: `learning.py 640211`, 300,000 neurons, 2 s, 32 threads | 7.85, 7.39, 6.56 | **10.37, 8.40, 9.10** |
| built-in rules: `learning.py 730954`, 125,000 neurons, 2 s, 8 threads | 7.53, 8.59, 7.48 | 9.75, 7.11, 7.96 |
| a user's rule: `memory.py 318777`, 16 regions, 4 s, 32 threads | 6.15, 6.17, 5.57 | 4.29, 3.18, 3.60 |
| a user's rule: `memory.py 905113`, 3 regions, 4 s, 8 threads | 2.48, 2.23, 2.25 | 1.68, 1.39, 1.59 |
| static: `family.py 452908`, a million neurons, 1 s, 32 threads | 5.95, 5.38, 5.43 | 6.24, 5.51, 6.23 |

The first row was a regression, which [a later entry](plasticity-on-an-epyc.md#the-regression) traces and mends. The last was noise.

## What still stands in the way

The profile of a share on 8 threads, in ns an event. The old engine took 20.3 in the same minute.

| | the engine | the C program |
|---|--:|--:|
| the neurons and their drives | 2.4 | 1.6 |
| finding and copying rows | 2.6 | 2.8, with its static ones |
| drawing static synapses | 1.3 | |
| targets and pairings | 1.8 | 1.2 |
| the rule | 3.0 | 3.5 |
| filing and adding | 3.2 | 3.0 |
| the rest | 0.4 | |
| all but waiting | 14.7 | 12.1 |
| waiting for other threads | 1.4 | 0.3 to 2.9 |

The threads wait mostly for the one that calls the engine, since that also passes the spikes on. No part is more than a fifth.
The next large step changes bits: tables for `exp` and `pow`, and one current for equal time constants, gained the C program a sixth.
