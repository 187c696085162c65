# Plastic synapses find their pairings in vectors

**Decision.** A block keeps its neurons' 16 newest spikes in columns, one for each depth. All synapses of a batch look at the first column, and those that have not seen that spike go on to the next.
Decays are computed in vectors, and no longer looked up. Long rows are copied whole, and the next batch's memory is asked for meanwhile. Blocks are built from shared tiles.
It replaces the target's line and the kernels of [the plastic path](the-plastic-path.md), and changes the last bits of learnt weights.

Its rows and its prefetching [have since been replaced](thin-plastic-rows.md), and so have [its columns](wide-plastic-blocks.md).

**Where it stands:** [whole runs](#whole-runs) are 4.9 to 7.6 times as fast as at 7a0b10e0, with a median of 6.8 where the aim is 6. All other figures are single runs on a Zen 5 that had more busy threads than cores.

## The problem

A plastic event took about 36 ns, of which 12 went into looking at its target. That was scalar code: three comparisons with the target's line, two lookups for each decay, and a list entry.

## The roofline

For one event whose target fires as often as its source, so that it has one pairing and looks at two spikes. The operations are counted on paper for AVX2, and AVX-512 halves those in vectors.
The times are from a profile of 30,000 neurons with spread delays on AVX2.

| | bytes to and from memory | operations | ns |
|---|--:|--:|--:|
| the row: found, copied in and out | 20, and 190 for each row | 5 | 1.1 |
| the target's trace and two of its steps, gathered; the prefetches stall here | | 13 | 1.8 |
| comparing and compressing | | 6 | 0.8 |
| two decays | | 14 | 2.1 |
| the rule, twice. A power adds 8 operations | | 10 | 1.2 |
| into a bucket, and from there into the sums | up to 24 | 17 | 3.4 |
| all | about 50 | 65 | 10.4 |

A core that retires 4 operations a cycle at 3.5 GHz would take 4.6 ns, and a hyperthread about twice that. One core here fetches a random line in 3.6 ns, and 16 consecutive ones in 20.
So memory alone takes 1 ns an event for long rows, and 2 to 5 for the rows of 5 to 2 synapses between areas of a 4 million neuron network. At 10 ns, 32 threads would move 160 GB/s.
Filing and adding take 1.1 ns in a loop whose data is in the first cache, so two thirds of their time here is misses. **That is the largest part left.**

## What the kernels gained

The engine alone on one thread, the better of two runs. Both sides count static events too, and the later one has a cheaper generator for those and for drives.

| ns an event, all included | ac3d0dae, AVX2 | now | ac3d0dae, AVX-512 | now |
|---|--:|--:|--:|--:|
| 30,000 neurons of the learning family | 21.4 | 15.5 | 20.1 | 11.7 |
| `hpc-benchmark.toml` | 13.3 | 8.4 | 11.1 | 8.4 |
| targets at 130 Hz whose sources fire at 2 | 74 | 41 | | |

The parts were not timed apart, since each needs the others' layout. Two were. Gathering inside the comparing loop took 1,850 samples, and as two loops, of which the second has the CPU's own vectors, 1,470.
Summing a polynomial's odd and even powers apart took 1,400 down to 900, together with moving a gather out of that kernel.

**The wrong guess** was that 16 spikes are always enough. In the last row above the first version was slower than the old code, at 97 ns against 48, since most synapses searched their target's whole archive twice.
Taking 64 of them at a time through their old spikes gave 58 against 74. A search that starts where even spacing would put the step gave 41, and a prefetch there a tenth more.

## Building

| for 350 million synapses, ns each | before | now |
|---|--:|--:|
| weights and the choice of a block's own targets: one by one, now in vectors | 27 | 3 |
| sorting: two passes over whole records, now one over indices | 15 | 7 to 10 |
| drawing | 5 | 5 |
| the kernel clears the pages, on this virtual machine | 20 | 20 |

A rank with 125,000 of 4 million neurons takes 12.9 to 13.0 bytes for each of its 266 million plastic synapses. That is its whole process, with spread delays and with the static synapses drawn.

## Tried without gain

| | result |
|---|---|
| Blocks of 4,096 in place of 8,192, for that rank | Delivery took 30 to 60% longer. Rows between areas have 2 synapses even in the larger block |
| Huge pages for all of the heap | 22 and 20 ns against 23 and 20 |
| Asking for the whole bucket of the next step | No change |
| Asking for a bucket's end 32 events ahead | No change, or a little worse |

## A host that takes time away

On real machines one rank took 170 ns an event, and all others waited for it. Its host had taken 20 to 41% of its time, and the engine took that for other programs and went down to one thread.
It now counts only the time that a thread waits in its own kernel's queue.

## Whole runs

Six fresh networks of 200,000 neurons for 3 s, on 32 quiet cores of an AMD EPYC with AVX2. Each ran once with default options, and the gain includes the quicker saves, drives and static synapses.
The two commits draw other networks from a seed, so their digests differ. Their rates agree to 1.3%.

| seed, delays | launch to exit at 7a0b10e0, s | at 3e2ac621 | gain | of that: build, computing, commit | the C program's computing |
|---|--:|--:|--:|---|--:|
| 8611, uniform | 43.8 | 6.38 | 6.9 | 0.57, 4.39, 1.14 | 4.08 |
| 8612, uniform | 42.3 | 5.55 | 7.6 | 0.58, 3.47, 1.21 | 3.75 |
| 8613, constant | 30.8 | 6.26 | 4.9 | 0.52, 4.30, 1.17 | 4.56 |
| 8614, uniform | 40.8 | 5.95 | 6.9 | 0.53, 3.88, 1.23 | 3.84 |
| 8615, lognormal | 44.1 | 7.34 | 6.0 | 0.55, 5.23, 1.30 | 4.86 |
| 8616, uniform | 39.6 | 5.95 | 6.7 | 0.57, 3.92, 1.17 | 4.02 |

Delivery takes 22 to 27 ns of thread time an event there, with the threads' waits, against the C program's 16 to 20 without its own. How much of that is waiting was not measured.

| three seeds each, launch to exit, s | 7a0b10e0 | 3e2ac621 |
|---|--:|--:|
| `hpc-benchmark.toml --scale 4 --duration 600` | 9.36, 8.94, 9.32 | 2.92, 2.92, 3.00 |
| of that, computing | 2.47, 2.32, 2.38 | 1.36, 1.30, 1.32 |
| `adex.toml --scale 10 --duration 500`, which does not learn | 2.83, 2.79, 2.83 | 1.78, 1.84, 1.88 |

**The aim of 30 times NEST is missed.** `make bench ARGS=learning` at a4558249 ran three fresh networks of 100,000 neurons for 1 s, once each, on such cores. NEST 3.10 had jemalloc and pinned threads, and saved nothing.
Its counts of spikes are within 1.3% of ours. Here our delivery takes 25 to 27 ns an event, so the aim needs the waits and the misses below to go.

| s | NEST | Ranvier | gain |
|---|--:|--:|--:|
| build | 13.8, 25.6, 9.3 | 0.45, 0.39, 0.29 | 30 to 67 |
| computing | 11.4, 13.3, 11.9 | 0.71, 0.76, 0.74 | 16 to 18 |
| both, with our commit | 25.2, 38.9, 21.2 | 1.92, 1.87, 1.71 | 12 to 21 |

An earlier try at 69ee7da4 fell on a host that took a quarter to a third of the time, while the fault above was still there. Six other networks took 12.5 to 25.6 s, and the C program 15 to 27.

## What is left

- Events with long delays leave the cache between their bucket and the sums. Coarse buckets that are dealt out later would need the step in each line, which has no bits to spare.
- A thin row misses the cache three times: its index, its words and its weights. With words and weights side by side it would be twice.
- Threads cannot share a block's plastic input. The projections with long delays could be taken by an idle thread while their block waits.
- With one delay and many inputs, a target's trace could be worked out once a step, and not for each event.
