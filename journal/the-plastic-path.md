# The plastic path, built around what an event touches

**Decision.** All plastic projections onto a block share one cache line for each target. An engine keeps each source's last spike once, and hands it out with the next spike.
The rows of several steps go through the rule as one batch. Tables are built in one pass, and plastic neurons are cut into about four blocks for each thread.
Spikes and weights have the bits of 7a0b10e0. It replaces the layout in [plastic synapses](plastic-synapses.md), and keeps that entry's cut at a window's end.

The target's line and the kernels [have since been replaced](pairing-in-vectors.md).

**Where it stood:** 2.3 to 3.0 times as fast from launch to last commit on a fresh network, where the aim is 6. The last section says where the rest goes.

## The problem

On multi-area networks with 2,500 inputs a neuron (the kind that `examples/family.py --learning` prints) an event cost 180 to 450 ns of core time. Our one plastic benchmark had hidden that, since it has
one projection and one delay, so that a target's archive is searched once for all of a step's events. With spread delays each event searched an archive on the heap twice, each projection had archives of its own,
and each row looked up its source's last spike in a record of 24 bytes. A stand-alone C program does the same STDP at 19 to 20 ns on the same cores.

## The roofline

What an event needs at the least, at equal rates, where it has one postsynaptic spike to catch up with on average:

| | bytes from memory | about so many operations |
|---|--:|--:|
| the synapse: 4 bytes read, 8 read and written | 20 | 7 |
| the target's line, from the second cache; three comparisons and a decay | | 25 |
| one postsynaptic spike: a decay, and its share of a vector of the rule | | 28 |
| the presynaptic rule and the rounding, in vectors | | 4 |
| into a bucket and out again, 8 bytes each way | up to 16 | 16 |

That is 80 operations, or 8 to 10 ns on a hyperthread of a Zen 3 that retires about 3 a cycle with its sibling. At that rate 32 of them would move 70 to 140 GB/s, so memory is as near a limit as the cores are.
These are counts on paper: the machines have no counters. The C program's 19 ns is the practical mark.

## Where a source's trace lives

| option | memory for a synapse, at 4 million neurons | why not, or why |
|---|--:|---|
| In each row, beside its start. No further cache miss, and no lock | 14.1 to 15 bytes | Far rows have 2 to 10 synapses. A checkpoint would have to merge the blocks' copies anyway |
| With the source, sent with each spike, as short-term factors are | 12.5 | 12 to 20 bytes a spike on the wire, and a target cannot know how long a source has been silent, so it could never forget a spike |
| With the source, loaded by every listener | 12.5 | A new message in every path that loads state |
| **One table for each engine** | about 13 | Chosen. It is saved as a supplement, which every path already carries |

These were weighed on paper, and only the last was built. Blocks are at different steps, so the table cannot be read as it is. The first block to need a step notes the table's entry beside each spike,
under a lock, and the notes also serve to undo what a preview has taken in. Old spikes are now forgotten where the threads meet, since only there the table is that of one step. `Kplus` left the table, as
an addition that decays, so that a change of it cannot rename a table's columns.

A sweep used to search the archive twice for every synapse, which by count would have cost half as much as the new path itself. Sources that fired within a trace's life await everything since, so for those it now takes one minimum.

## What each change gained

32 virtual cores of an AMD EPYC with AVX2, 200,000 neurons and about 350 million plastic synapses, default options, three runs of each commit in turn. All digests were equal.
Each pair of columns is from one machine, and the machines differ.

| 1 s of two networks | 7a0b10e0 | shared lines, one table of traces, batches |
|---|--:|--:|
| delivery, s | 22.8 to 28.7; 16.2 to 18.1 | 7.5 to 8.6; 5.3 to 7.4 |
| launch to exit, s | 35 to 49; 26 to 32 | 22 to 24; 19 to 21 |
| the store, MB | 3,041 to 3,078; 2,832 to 2,849 | 2,713; 2,692 |

| 3 s of the same two | as above | with the one-pass build and finer blocks |
|---|--:|--:|
| build, s | 2.8 to 3.5; 2.0 to 2.3 | 1.4 to 1.5; 1.1 to 1.2 |
| delivery, s | 15.5 to 17.3; 13.1 to 13.5 | 10.1 to 10.8; 7.1 to 7.6 |
| the neurons, s | 2.1 to 2.2; 1.9 to 2.0 | 1.2 to 1.3; 1.1 to 1.2 |
| launch to exit, s | 31 to 37; 27 to 28 | 23 to 24; 19 to 20 |

The three parts of the first change were not timed apart, since each needs the others' layout. Nor were the two of the second (2e287925 and dd8c5512). Only the first of those touches the build's work, but finer blocks
also share that out better. The gains in delivery and in the neurons are the second's, less whatever splits remain.

| 3 s of a fresh network, and of four fresh static ones | 7a0b10e0 | fdc2c2da |
|---|--:|--:|
| learning: launch to exit, s | 33.6, 38.9, 45.1 | 14.5, 14.7, 14.9 |
| its delivery, s | 23.6, 26.3, 30.1 | 6.7, 6.7, 6.8 |
| its store, MB; its largest process, MiB | 3,141 to 3,193; 8,100 to 8,250 | 2,669; 7,310 to 7,410 |
| static, the worst run of each, s | 2.64, 4.74, 1.57, 2.18 | 2.13, 4.03, 1.50, 2.15 |

Static networks are unchanged within the noise: their best runs are equal.

**The wrong guess** was that the kernel is the run. After the first change it took a fifth of the processor time. More went into building, because a hot spot had its blocks split, and a split
builds all their synapses again: it was priced at 60 ns a synapse and took about 200. Threads cannot share a block's ordered input as they share static input. So blocks are now small from the start, as far as rows stay long.

**Sorting.** A table was drawn twice, once to count and once to scatter over 100 MB, and each row was then sorted by comparison. Now a chunk of sources is drawn for all of a block's tiles, put in order by two counting sorts in the cache, and appended.

## What is left

| of the 14.7 s | | next |
|---|---|---|
| delivery, 6.7 s | 51 ns for an event of either kind. In a profile before the finer blocks, a plastic one took about 36: 12 to look at the target, 6 to fetch, 6 to file, 4 to add, 6 for postsynaptic spikes | The look is twice its count, perhaps from AVX2's unsigned comparisons. Fetching waits for memory that the batch before could ask for |
| commits, 2.3 s here and 7 s on another machine | 2.7 GB go out at 0.4 to 1 GB/s, to a disk that takes 2.1. One thread sends them through a socket, and one receives them into fresh pages | Reuse the frames. And the first window ends after a second, before anything is known of its cost, so a short run saves twice |
| build, 1.1 s | Weights are drawn one by one, through a call for each fused multiplication | Draw them in vectors |
| the rest, 4.6 s | The neurons, and threads that wait for a hot block | |
