# Where a whole run on 32 threads spends its time

**Decision.** Shares are cut by what their blocks will cost, and a block that takes longer than a share is split. Blocks publish their spikes three times a lookahead. A short stride may last longer, and the threads that build are kept.
The `iaf_psc` kernel has one column for each variable, and a list of the refractory neurons. A block does not take more steps while it is in the cache.

**Method.** A build with timers in it ran whole commands on 32 virtual cores of a Zen 3 with AVX2, on which nothing else of ours ran. Each variant was a switch in that one build.
Each figure is one run, and two runs of one variant differ by up to 3%. A geometric mean over eleven networks is good to about 1.5%. A network's first run was often slower, so a baseline that ran first was repeated last.

## The account

Sixteen networks of the plain family, 5 s each, before any of this. The probe is the loop in C of [the roofline](roofline-of-static-synapses.md).

| | share of the wall time | |
|---|--:|---|
| delivery | 19 to 71% | 0.6 to 1.8 times the probe's time for an event |
| neurons | 4 to 54% | 1.4 to 3.0 times the probe's |
| threads waiting for each other | 7 to 30% | |
| pauses for storing synapses | 0 to 14% | |
| one thread sorting spikes | 1 to 7% | |
| start and end | 1 to 13% | 0.10 to 0.28 s |

Sixteen threads were only 0 to 80% slower than 32, and mostly a quarter. The virtual cores are hyperthreads, so a thread that waits gives some of its time to another.

## The threads

| change | time of whole runs | |
|---|--:|---|
| **publish spikes three times a lookahead** | -4% | up to -13%. Eight times, or ending the advance there, gave the same |
| **keep the threads that build and store** | -3% | a run had started 31 threads dozens of times |
| **a stride of few steps may last 320 ms** | -20% and -14% | the steps of halvard-full and of the macaque. At 40 ms they met every 4 and 10 steps |
| **cut shares by their real cost** | -1% | from -9% to +4% on 14 networks. By the estimates, the longest share fell by up to 19%, but uneven cores hide most of that |
| throw the spikes away, as a bound on sorting and encoding | -4% | up to -10%. It was -6% before both were made to copy less |
| a caller without blocks, so 31 threads, and meetings every 512 steps | -3% | not kept: threads now stand in for the caller, and meet every 256 |
| pin each thread to a core | -1% | |
| steal only what is overdue | -1% | |
| deal the blocks out in turn | 0% | |
| never add up a block's own sums ahead | 0% | |
| cut all shares in two | +1% | from -21% to +52% |

[An earlier trial](waiting-and-the-neurons-floor.md) of early publishing had shown nothing. It went by the clock, so the blocks of a population published at different steps, which may be why.
The standing in, the longer stretches and the cheaper sorting were not timed one by one.

## Hot spots

With three areas, the blocks of a hot one took 1.4 to 1.6 times a mean share, and were not split. The rule asked for a gain of a quarter if each thread kept consecutive blocks, and halves of such blocks do not fit in that way.
But threads steal, so the new rule looks only at the longest block. It first evens out the times within a population, or a slow core would cause splits.

| seconds | 401, 4 s | 403, 2 s | 406, 4 s | 408 | 409 | microcircuit, 3 s |
|---|--:|--:|--:|--:|--:|--:|
| the old rule | 4.12 | 5.26 | 5.29 | 2.21 | 2.71 | 1.52 |
| never split | 4.01 | 5.24 | 6.05 | 2.22 | 2.59 | |
| **into parts of at most a share** | 4.14 | 4.73 | 4.82 | 1.94 | 2.64 | 1.63 |
| of at most 0.55 shares | 4.43 | 5.01 | 4.95 | 2.06 | 2.68 | |
| of at most 0.4, and sooner | 4.74 | 5.17 | 5.07 | 1.92 | 2.64 | |
| cut everything anew by the measured times | 4.10 | 5.26 | 4.81 | 2.07 | 2.60 | 1.74 |

Shorter rows take back much of what the waiting loses. The microcircuit pays 0.07 s to store split blocks again. Cutting anew never leaves small blocks behind, so it may win in long runs.
## The neurons

On this machine a kernel's time follows its count of vector operations, at about 0.05 ns a neuron for each. In loops of C, neither the order of the passes nor the layout mattered while the state was in a cache.

- The resting potential is one term of a fused sum. That term is rounded so that a neuron at rest stays there to the last bit.
- A few percent of the neurons are refractory, so they are a list, and are put back after the kernel. A first version made two passes over it, at 12 ns an entry, and lost all that it had gained.
- Strips have 1,024 neurons and not 256, and each variable is one column.

| ns a neuron and step, 32 processes with 8,000 each | before | list and fused term | with our prefetching | without, and longer strips |
|---|--:|--:|--:|--:|
| `iaf_psc_delta`, 50 inputs | 1.60 | 1.37 | 1.41 | 1.28 |
| `iaf_psc_exp`, 50 inputs | 1.94 | 1.67 | 1.70 | 1.48 |
| 600 inputs | 2.69 | 2.20 | 2.29 | 2.16 |
| `iaf_psc_alpha`, 50 inputs | 2.69 | 2.41 | 2.67 | 2.34 |
| 600 inputs | 3.54 | 3.20 | 3.38 | 2.90 |

With the columns, a Zen 5 gains 12 to 30% with AVX2 and 7 to 17% with AVX-512. The probe's 1.0 to 1.5 ns stay out of reach: it has one current and 32-bit sums.
Converting two 64-bit sums takes 12 of our 21 operations with AVX2. Sums of 51 bits would halve that, and would refuse models that run today.

A drive whose rate changes only in time now compares its words with whole numbers, which gives the same counts. Such a neuron takes 0.4 of its earlier time.

## Large models and the memory

halvard-full took 6.8 ns for a neuron's step, and the macaque 5.4. A loop in C with 30 blocks for each thread took 6.3 to 6.9 ns at two steps a visit, and 2.6 at ten. So that is the memory.
Whole columns, which the CPU fetches ahead by itself, and the other changes brought the engine to 4.7 and 4.5 ns.

Asking for a block's state in its first step gained a lone thread of a Zen 5 about 5%. On the whole Zen 3 it gained the macaque nothing, and cost two networks of 320,000 and 500,000 neurons 7 to 18%. So it is [done only for large shares](fewer-instructions-an-event.md).

The areas of halvard-full are 1 ms apart. We let all threads go through the areas in one order, each keeping two to four blocks open until they had taken eight steps.
A simulation of that rule had 61% of the advances find their block in the cache, where simpler rules had 17 to 45%. The real steps gained 3%, which is within the noise, and the macaque's lost 4%.
Delivery has three quarters of their time, and did not gain. `git log -- journal/cached-areas.patch` finds the code.

## Where that leaves the family

**The aim of twice the speed is missed.** On the plain family's fresh seeds 773603 to 773618, 40206e82 is 1.30 times as fast as 7a0b10e0 in the geometric mean, and 1.01 to 1.73 times by seed.
Those are medians of three runs of 5 s, from launch to exit. Against e3e709c5, in one run each, it is 1.22 times as fast.
So on these seeds e3e709c5 had gained only about 7%, where [1.5 times](cheap-drawing.md) was measured on others. We have not found why.

The worst seed, 773613, stores its synapses and takes 8.6 s. With `--synapses drawn` it takes 6.1 s, so storing is priced too low where the rows are far from the cache. It [has been priced again](fitting-the-prices.md#stored-rows-from-whole-runs).

## Left

- 5,000 populations of 20 neurons take 1.1 µs a block and step, as before. A third of that goes on looking at inputs that bring nothing. The cost is linear, and only blocks of several populations would change it much.
- The end of a run waits about 25 ms while the kernel frees the rank's memory.
