# Thin plastic rows

**Decision.** All that is kept of a synapse lies in one record. A batch's cache lines are listed, and then asked for in one burst just before they are read. The table of sources has no index where nearly all of them have synapses.
Sums are no longer prepared ahead for the sake of plastic events, and archives are swept every 4 s while they have room. No bit of a weight or a spike changes. It replaces the prefetching of [pairing in vectors](pairing-in-vectors.md).

Its bursts and its blocks [have since been replaced](wide-plastic-blocks.md).

**Where it stands.** A rank of a 4 million neuron network takes 13 to 16% less time, and small networks as long as before. That is far from the roofline of 5 to 9 ns on a machine whose hyperthreads are all busy, and within twice of it on one with idle ones.

## The problem

In [a quarter of the target](a-quarter-of-the-target.md) a rank spent 34 to 42 ns of its threads' time on an event, where a small network on one thread took 12 to 14.
Such a rank has 2 to 10 synapses in a block's row from another area, and takes three steps at a time. The engine's example `one_rank` reproduces that:

```sh
python examples/family.py --learning SEED --neurons 4000000 > model.json
cargo run --release --example one_rank -- model.json FIRST_E,FIRST_I 100000,25000 12000 8 auto
```

It needs its share of inhibitory neurons. 125,000 excitatory ones alone fired at 3 Hz, and 131,072 at 34.

**The wrong guess** was that thin rows make the difference. One thread with two such blocks took 13 ns. Most of the gap is the machine, whose cores are hyperthreads that share their memory's rate, and up to a quarter is threads that wait for each other.

Timings on our busy Zen 5 varied by a factor of two from minute to minute. So the variants ran at the same time on the same core, and we compared their samples in one profile. Two copies of one program then agreed to 0.5%.
The next two sections are from that, on four networks, in ns for an expected event of any kind. They include about 3 ns that are not the plastic path's.

## A prefetch is not free

A small C program asked for random lines between other work, in huge pages:

| ns a round | no line | 1 | 2 | 4 |
|---|--:|--:|--:|--:|
| 64 multiplications of vectors | 10 | 12 | 11 | 15 |
| 16 lookups in a table | 7 | 13 | 14 | 16 |

So a line costs about 3 ns if many are on their way, but in a loop of loads the first one costs 6. It looks as if a prefetch keeps its place among the loads until its line has come, and the core stops some 400 loads later.
There are no counters here to confirm that. Our prefetches were spread through just such loops.

| each row against the one above it, in the same profile | before | after |
|---|--:|--:|
| words and weights side by side, and a table of sources without an index | 18.8 | 18.1 |
| one burst for a batch, in place of a few lines with each vector of the batch before | 16.7 | 15.1 |
| both lines of a source's entry asked for, and no bitmap read before it | 1.2 | 0.5 in that function |
| all three, with AVX-512 | 16.0 | 13.4 |
| all three, with AVX2 | 21.5 | 18.8 |
| on 8 threads: no sums prepared ahead for a block with few static events | 20.5, 19.3 | 18.1, 17.4 in delivery |

Those sums had left the cache, or lay in another core's, when the plastic events came.

## Tried without gain

| | result |
|---|---|
| The burst for the next batch, and not for this one | Equal, and more code |
| Each row's lines asked for while its slots are filled | 2.4 ns against 1.5 for the two loops apart |
| Prefetches to the second cache; ones that are marked as not to be kept | 9% slower; equal |
| A target's trace and its two newest steps in one record | 4% slower |
| Batches of 512 | 4% slower |
| Streaming the targets' columns in before a batch; writing four slots at a time | Equal |
| Chunks of 128 or 32 events in the buckets, in place of 512; four times larger ones for small blocks | 2% and 12% slower; equal |
| All of the heap in huge pages | About 3% in the kernels |
| A rule's power in loops of its own, so that more of its long chains overlap | 10 to 16% of that kernel, and at most 2% of all. It needs a third formula in each rule |
| Batches that end where the caller waits, and not where the threads next meet | Within the noise |

Working through the spikes from other areas while a rank waits was only reckoned. It must be undone for a save, and hides at most 18% of the work in those rounds in which the slowest rank waits at all: about 6% of a run.

## Long runs

All earlier timings were of 1 to 3 biological seconds. A profile of 10 s, with 14 Hz for two of them, showed two more costs.

- Once any target had 32 spikes, each sweep went through all silent rows. That took 10 to 12% of the time from then on, with all threads of a rank and so all its peers at rest. Now seven sweeps in eight look only at targets that have outgrown their room, and the cost is a fifth of that. A checkpoint holds up to 4 s more of each target's spikes.
- The search of an archive guessed from its mean rate, which is far off after a burst. It now guesses from the last 16 spikes, and all of a batch's guesses are fetched together. That halved it, and took a quarter off it for targets at a steady 130 Hz.

## On a quiet machine

32 virtual cores of an AMD EPYC with AVX2, three runs of each commit in turn, on fresh seeds. All digests, and the ranks' counts of spikes, were equal.

| four ranks of 8 threads at once, ns an event | eb1af85c | now | of that in delivery |
|---|--:|--:|---|
| seed 7301, lognormal delays | 38.3 to 43.3 | 34.6 to 37.3 | 29.3, now 25.1 |
| 7302, constant | 34.8 to 39.9 | 32.0 to 33.3 | 27.1, now 22.7 |
| 7303, lognormal | 48.0 to 52.0 | 41.1 to 42.1 | 33.8, now 27.0 |

One such rank alone on the Zen 5 took 12 to 26 ns, of which 8 to 15 in delivery.

| whole runs, s in delivery | eb1af85c | now |
|---|--:|--:|
| 200,000 neurons for 2 s | 3.11 to 3.53 | 3.16 to 3.27 |
| 60,000 for 10 s | 3.86 to 4.26 | 3.99 to 4.22 |
| `hpc-benchmark.toml --scale 4` | 1.33 to 1.58 | 1.45 to 1.61 |
| 20,000 with dopamine at 100 spikes a second | 1.08 to 1.19 | 1.25 to 1.30 |

Long rows used to be copied whole, and are now read synapse by synapse. On one thread that costs a small network 4 to 8%, and a modulator's pass over all synapses 16%. We kept one layout for all the same.
A burst of hundreds of consecutive lines fetched nothing sooner. It has since been cut to a row's first 16, which brought those 16% down to 9.

## Recording

30,000 neurons with 51 million plastic synapses, 1 s on three threads of the busy machine, one run each. The histograms have since lost two divisions for each synapse.

| record | weights looked at, millions | launch to exit, s | processor time, s |
|---|--:|--:|--:|
| none | 0 | 3.2 | 5.4 |
| at most one pair of neurons in each projection, every step | under 1 | 3.2 | 5.7 |
| 10 targets every 10 ms | 1.5 | 3.2 | 5.4 |
| 10 targets every ms; 10 sources every ms; 1,000 targets every 100 ms | 15 | 4.2; 4.3; 4.3 | 9.5; 9.4; 8.9 |
| 4,000 targets every 100 ms | 60 | 7.3 | 17.1 |
| a histogram of 100 targets every ms; of 1,000 every 10 ms | 150 | 5.3; 5.2 | 11.8; 9.8 |
| a histogram of all every 100 ms | 510 | 6.3 | 13.6 |

So the cost follows the count, however the synapses are chosen: about 70 ns of waiting for a sample with its way to the disk, and 9 to 12 ns of one thread for a weight that is counted.

## What is left

- Each block looks up each spike in an index of its own, at 8% of a rank's work. One index for all blocks would save most of that, but tables are built and dropped one by one.
- A block of 8,192 is half of a thread's share, so threads wait. Smaller blocks have thinner rows still.
- Filing and adding events remain the largest part, at a fifth.
