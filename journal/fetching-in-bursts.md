# Plastic rows are fetched in bursts again

**Decision.** The cache lines of a batch's rows are asked for in one burst, just before they are read. So are those of the index, and the targets' past values that a user's rule reads.
This replaces the pipeline of [wide plastic blocks](wide-plastic-blocks.md), which listed the lines and let them trickle in during the rule's arithmetic. It is 180 lines shorter. No bit changes.

**Where it stands.** One machine's share of the large target takes 8 to 13% less time on a Zen 5, and 3 to 6% less on a Zen 3. A share of the long target takes 6 to 8% less on the Zen 5.
**The engine is still far from what memory would allow.** No Xeon was at hand, and the pipeline had been tuned on one, so it may be slower there.

## How it was measured

Runs on 8 threads varied by a factor of two on our busy host, and by a fifth on a quiet one. So the variants ran at the same time on the same core, each as `one_rank` with one thread's share: 16,000 excitatory and 4,000 inhibitory neurons of 4 million.
We compared their processor time, or their samples in one profile, in the second half of the run. Like variants then agreed within 1% on the quiet Zen 3, and within about 3% on the busy Zen 5.
One thread hears all sources by itself, so its table of sources weighs eight times what it does in a real rank.

## The problem

The rule's kernel for pairings took 13 to 17% of the time, and 61% of its samples lay just after its four prefetches. A small C program asked for random places in 512 MB on the Zen 5, with nothing in between:

| ns for a place | 1 line | 4 lines | 8 lines | a read that waits for the one before |
|---|--:|--:|--:|--:|
| small pages | 8.2 | 8.6 | 10.2 | 213 |
| huge pages | 3.1 | 4.1 | 6.2 | 172 |

So the price is for a page more than for a line. We take it that a prefetch holds up the core until its page has been found. In a burst those searches overlap. With 450 instructions between them they do not.
There are no hardware counters here to confirm that.

## What each change gained

The time is in percent of that with the pipeline, over three seeds on the Zen 5.

| each against the pipeline | AVX2 | AVX-512 |
|---|--:|--:|
| no prefetches of rows at all | 112 | 110 |
| the pipeline, in groups of 32 lines | 94 | 96 |
| the pipeline for long rows, and bursts for thin ones | 96 | 99 |
| a burst for the next batch | 93 | 94 |
| **a burst for this batch** | 90 to 92 | 93 |
| the same without the list of lines and the pipeline of projections | 92 to 94 | 89 to 91 |
| and asking also for the line in which an entry of the index ends, as the engine now does | 92 | 87 |
| in an area at 15 Hz, without that line | 86 | 90 |
| small regions with a user's rule: the bursts of rows | 96 to 98 | 97 |
| and a burst for the targets' past values | 94 | 92 |

The last took that function from 11 to 7% of the time. [An earlier try](own-rules.md#what-failed) on a Xeon had gained nothing.

On the Zen 3, in ns an event, three times each on two fresh seeds:

| | the pipeline | bursts |
|---|--:|--:|
| at 2 to 3 Hz | 22.5, 22.4, 21.8 and 27.5, 25.0, 21.9 | 21.3, 21.2, 20.5 and 25.9, 23.7, 21.1 |
| in an area at 15 Hz | 18.8, 18.9, 18.6 and 20.4, 20.2, 18.8 | 18.1, 18.2, 18.0 and 19.7, 19.6, 18.1 |

Whole shares of 140,000 neurons on 8 threads, four at once, took 9% less processor time there, at the median of four runs. Single shares spread widely: one at 15 Hz took 17.8 to 20.2 ns before, and 20.1 to 25.0 after.
That share is the first at 15 Hz in the table, where both builds had the same core.

## Tried without gain

| | result |
|---|---|
| Half of the next batch's burst before each of the rule's kernels | Within 1% |
| A burst for the targets' records, and for their older spikes | 1% quicker, and one more pass for networks that fit a cache |
| A burst for the ends of the delay buffer's buckets, and for the targets of sparse sums | Within 1%. Without its present prefetch, filing takes 1.6 times as long |
| A delay buffer that begins at a huge page | Equal on the Zen 3 |
| Going through the neurons backwards in every other step, so that the last are still in the cache | Equal on both |
| Adding the inhibitory sums densely | 1% quicker. The threshold was fitted to smaller blocks, and stays |
| Letting 32 of a target's past values decay side by side, in place of 16 | Equal |
| All of the heap in huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 3 to 5% quicker. A sixth of a share's memory is in small pages. Not taken, since a process cannot set that for itself, and small runs would take more memory |

## The roofline, and what stands in the way

A share on 6 threads of the Zen 5 took 14.8 ns for an event of any kind, or 22 for a plastic one, in a quiet minute. In a busy one it took up to 27. This seed has lognormal delays.

| | ns an event | what bounds it |
|---|--:|---|
| finding, fetching, reading and writing rows | 2.7 | a quarter of a cache line an event, often on a page of its own: about 1 ns at the burst's rate |
| filing events and adding them, plastic and static | 3.3 | two scattered writes an event, at about 1 ns each |
| the search for pairings, and packing its rounds | 2.2 | 1.5 scattered reads of the targets, which do not stay in the second cache |
| the rule | 1.0 | its multiplications, whose bits must stay |
| neurons and their drive | 1.1 | 56 bytes read and written for a step of a neuron, at the third cache's rate |
| drawing static synapses | 1.0 | arithmetic |
| waiting for other threads | 1.7 | the projection within an area is most of a block's work, and cannot be shared |
| all else | 1.8 | |

The 2 ns that memory would allow count only the rows. Each event also makes three or four scattered accesses to about 1.5 MB of its block, so 8 ns are a fairer limit for this design.
What is left needs another design. A block could take several steps of a strip of neurons at once, which would save at most two thirds of their traffic. Or one row could serve all blocks, which would save most searches for pages.

In the long target no function has more than 8%. Its threads share the work well: four regions took 2.9 s a biological second on one thread and 0.58 on six, on the busy host.

## Learning against 3e61681d

Whole runs of 150,000 neurons for 2 s on 32 threads of the Zen 3 had been up to 1.2 times as slow as at 3e61681d. These are six runs of each in turn, in seconds from launch to exit, with equal digests:

| seed | 3e61681d | now |
|---|--:|--:|
| 392846 | 2.51 to 3.20, median 2.64 | 2.44 to 2.65, median 2.55 |
| 730115 | 3.46 to 3.83, median 3.73 | 3.48 to 3.75, median 3.62 |

Rules with several values in a synapse had been 5 to 7% slower. With both builds on one core of the Zen 5, `stdp_nn_restr_synapse` and `stdp_dopamine_synapse` now take 1% more processor time than at 3e61681d.
That is 3 to 4% more outside the kernel and less in it, from one run each. The largest difference in their profiles was the copying of the last state, which now asks for its records ahead. That gain was not timed by itself.

Recording their variables in each step was said to take 1.7 times as long, which we could not repeat. Before this work the worst of 24 cases took 1.24 times the processor time.
Now 23 are within 6%. The other records a source's trace in 20 synapses, and takes 1.18 times: such a trace is [kept with its neuron](own-rules.md), and each sample has to work it out.
A target's trace no longer looks up the sources' spikes, which took that case from 1.24 to 1.06.
