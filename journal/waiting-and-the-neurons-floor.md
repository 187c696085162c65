# What threads wait for, and how near the neurons are to their floor

**Decision.** A thread keeps a block that it has stolen, steals the one that is furthest behind, and goes through its own back and forth. Drives, sources and noise use the cheap
generator. The `iaf_psc` kernel stayed as it was, until [a later account](whole-runs-on-32-threads.md).

## Waiting

**The problem.** On 32 threads of a shared EPYC, a third to a half of an ordinary run was spent idle. A run's summary does not show that, since it divides the waiting among `update_s` and `deliver_s`.
A plot of each block's advances showed four causes.

- Any other thread that takes a worker's core stops all, as that worker holds a block. Encoding takes 30 ns a spike on such a thread.
- At each meeting one thread sorts the spikes, for 6 ns each, and gets fresh pages for them, for 6 ns more. That was a tenth of a run with 5 million spikes a second.
- A thread has one to four blocks, so shares are coarse.
- A stolen block went back to its owner. A cache line takes 50 ns to a neighbouring core there, and 230 to 340 ns to most others.

**Fifteen variants** ran once each on twelve networks, on 32 quiet cores of a Zen 3. A run took 1 to 1.5 s from launch to exit. The old scheduler always ran first, which probably cost it a little.

| | time, geometric mean |
|---|--:|
| the old scheduler | 100 |
| the same with 31 threads | 97 |
| **all of**: keep stolen blocks, steal the hindmost, meet every 512 steps, publish spikes every 20 µs | 92 |
| that, but give stolen blocks back | 94 |
| steal the first that is ready | 94 |
| meet every 128 steps, as before | 91 |
| publish at the end of an advance, as before | 93 |
| never steal at once | 90 |
| never prepare steps | 92 |
| steal after 3 µs, or only after 40 | 92, 93 |
| cut shares in two | 91 |
| split a hot block for a gain of 10% | 92 |
| 31 or 29 threads | 92, 96 |

So on a quiet machine no choice of the scheduler matters by more than the noise. We had expected a quarter. Halved shares gained 8 to 11% on two networks of 500,000 neurons,
and cost the microcircuit 17%. Keeping stolen blocks earns its place where cores are uneven: on 8 threads of a loaded machine, the medians of five runs of four networks fell by 7, 11, 15 and 29%.
The longer stretches and the early publishing were dropped. `git log -- journal/scheduler-variants.patch` finds all variants.

**Back and forth.** If a thread's blocks exceed a cache, going round them in one direction never finds one there. Turning round gained 2 to 7% on one thread, on three networks.
Large models are thought to be bound by memory, and may gain more. That was not measured.

**Fewer bytes for large models** was only reasoned about. A round reads 28 bytes of an `iaf_psc_exp` and writes 24, and only the 4 of the refractory period could be skipped without changing a bit.
The larger lever is time: the areas of halvard-full are 1 ms apart, so an area could take 11 steps in the caches in place of 2. For that its 30 blocks have to lie on different threads, each of which prefers
the block that it advanced last. That would cut the state's traffic five times, but all threads would wait for each other at every round. The macaque's areas are one step apart, so it would gain nothing.

The spikes of other cores are now prefetched before they are sorted, and go to huge pages. Neither was timed by itself.

**Left.** Sorting and encoding the spikes on all threads. Choosing between whole and halved shares by measured times. Starting a run takes 0.04 to 0.14 s and ending it 0.02 to 0.09 s, with no single cause.

## The neurons

The yardsticks are loops in C for AVX2, with drive, update and threshold in one pass, and a drive that is cut off at three events. The first has one current, and sets a refractory voltage to 0.
The second does what NEST's model asks: two currents, `V_min`, and a resting and a held voltage. All ran at once on one core, with 16,000 `iaf_psc_exp` and no synapses.

| ns a neuron and step | lean C | C, all of the model | before | with the cheap generator |
|---|--:|--:|--:|--:|
| AVX2 | 0.60 | 0.83 | 1.24 | 1.11 |
| AVX-512, on another core | 0.47 | 0.71 | 0.75 | 0.64 |

The 2.4 to 10 ns that whole runs report are this, the waiting, the input's sums, and state that has left the cache. Three ways to close the last third gained nothing that could be told from noise:

- Dense sums in a loop of their own, which frees the long loop of its branches and of some spills: 5% less without synapses, and 1 to 6% more with them.
- Refractory steps compared in 64 bits, which saves widening the masks. It was timed with the first.
- No branch on the threshold: the same with AVX-512, and up to a fifth more with AVX2.

With AVX2 the generator took a `poisson_source` from 0.71 to 0.33 ns, a neuron with Gaussian noise from 1.8 to 1.6, and one with a drive of its own rate from 4.2 to 3.6. The last adds up
probabilities in double precision, and does so even if only time changes the rate. It is the widest gap that is left.

**Populations.** The same 100,000 neurons in 100, 1,000 and 5,000 populations start in 0.08, 0.54 and 2.8 s on two threads, and a biological second takes 2.4, 11 and 55 s.
That is linear. Over half of it is looking at inputs and rows that have left the cache.
