# Silent neurons take a step in one loop

**Decision.** The step of a neuron that does not fire is compiled to one loop over the columns of the state, which changes them in place. The loop rejects each neuron that fires, needs
another substep or meets a fault, and leaves its state alone. Those few are gathered from all over the block, and take [the whole routine](machine-code.md) together. No bit changes.

**The problem.** Integrate-and-fire neurons as equations cost 2.5 to 4.5 times the built-in kernel, and two quiet published networks took more CPU time than Brian's C++ mode. Each batch of 64 neurons was
copied into registers, run, searched for outcomes and copied back, with a match on each slot. Every neuron also worked out its reset, to throw it away 999 times in 1,000.

## The roofline

The bits are fixed, so the arithmetic is too. A current-based neuron with two synaptic currents and a refractory period, solved by the exact method, takes these operations for each vector:

| | as equations | `iaf_psc_exp` |
|---|--:|--:|
| the equations and the input | 19, none fused | 5, all fused |
| holding the voltage, and counting the refractory steps | 4 | 0, since the few refractory neurons are in a list |
| the threshold, and `V_min` | 1 | 2 |
| whether the state is still finite | 5 | 0 |
| columns that are read and written | 4 | 3 |

The Xeon of these measurements does two operations on eight numbers in a cycle, so 29 operations are 0.6 ns a neuron at 2.9 GHz. Its second-level cache allows about 0.5 ns for three columns, and 0.7 for four.
The built-in kernel is bound by that cache, and takes 0.56 ns. So the limit for equations is 1.1 to 1.3 times the kernel while a core is not shared, and nearer to 2 times when its sibling thread is busy, since operations then count for more than memory.
The loop has no operations but those 29, and took 0.8 ns at best.

## What each change gains

These are ns of one thread for a neuron and step, as the least of two or three runs of the example `bare`, without link-time optimisation. The host was shared, and its speed changed by a factor of two
between the tables, so compare only within a row.

**The loop,** with 8,000 neurons, AVX-512, and a Poisson drive of 8 kHz that takes 0.3 ns of each figure:

| | Hz | before | with the loop |
|---|--:|--:|--:|
| `iaf_psc_exp`, for comparison | 6 | 1.02 | 1.00 |
| one current, exact, at rest and without drive (`iaf_psc_exp`: 0.60) | 0 | 2.02 | 0.71 |
| one current, exact | 63 | 2.61 | 1.61 |
| two currents, exact | 6 | 3.11 | 1.41 |
| two conductances, Euler | 110 | 3.59 | 1.85 |
| Izhikevich, Euler | 12 | 2.27 | 1.01 |
| AdEx, Euler | 18 | 3.48 | 2.25 |
| one current and white noise, Euler | 16 | 7.22 | 6.94; on a busier host 7.9 for 11.1 |
| `iaf_cond_exp`, adaptive | 0 | 6.86 | 5.01 |

With AVX2 the gains were 2.0 times for two currents, 1.6 for AdEx, 1.3 with noise and 1.6 for `iaf_cond_exp`. Where most neurons need several substeps, as in `examples/cobahh.toml`, nothing changes:
a block that has more than an eighth rejected goes without the loop for 1, 3, 7 and up to 63 steps.

**What all neurons share is worked out once.** Whatever follows from the time alone is interpreted once in a step, and enters the loop as a number. Machine code has no `%` and no sampled function, so
one of those used to have the whole model interpreted. With `sin(t)` and `t % 3` in its equation a neuron went from 33 to 2.2 ns, which is what it takes without them.

**Short cuts that reject.** A comparison passes a NaN on, which takes two more operations. The loop rejects a NaN in one, and can then merge the comparison with the choice that it leads to.
A division by a constant outside a derivative must be exact, and the divider takes 16 cycles for a vector. Where it is the limit, a product and two fused corrections give the same bits.
We checked that theorem for all pairs of numbers of 4 to 12 bits, and a test has the hardest cases of 53. These two were not timed apart. A neuron whose whole step is written as statements, with four divisions and five choices, went from 9.8 to 3.7 ns with them and the loop.

**Assuming what a sample has shown.** The Brian device writes a step as statements with many conditions: whether the run has begun or ended, whether the neuron fired in the last step, whether it is in a subgroup.
Its CUBA neuron took 82 operations, of which 12 are the model's arithmetic. Rules for each of those cases would not end. So a block now watches one batch in each of 128 steps, and compiles its loop again with every outcome
that held in 999 lanes of 1,000 as a requirement. The branches that are not taken vanish, with their random numbers. If the loop then rejects too many, it is dropped until the next sample.

| through the Brian device | before the loop | the loop | tuned | Brian's C++ mode |
|---|--:|--:|--:|--:|
| CUBA, 4,000 neurons at 5 Hz | 6.8 | 2.8 | 2.2 | 2.2 |
| COBA, 4,000 neurons at 3 Hz | 6.8 | 2.8 | 2.2 | |
| 50,000 neurons at 0.2 Hz, of which 100 have a `PoissonInput` | 7.0 | 3.1 | 1.7 | 1.4 |

Two vectors side by side in the place of four then took another 4 to 12% off these, since each has a division. `iaf_cond_exp` gains a ninth by tuning, and the other models above nothing.

**A drive onto scattered neurons** drew for every neuron between the first and the last, with a rate of its own for each. It now draws only for its members. In networks with a stimulus onto a twelfth of a region, that took
1.5% of the time, and is now under 0.2%.

**Quiet inputs.** A block looked at each of its inputs three times in a step, and at each source population's progress twice. It now reads 8 bytes for each input to find those whose sources have fired.
With 5,000 projections among 50 populations of 1,000 `iaf_psc_exp`, delays of one step and 0.02 Hz, a neuron's step went from 3.9 to 2.4 ns, of which 1.2 are the neuron's own. At 4 Hz it gains a twentieth.

## All together

Whole steps of networks with 100 inputs a neuron and a Poisson drive, in ns of thread time, before and after. The delays are one step, but 1.5 ms with a million neurons.

| | 1,000 neurons, one thread | 100,000, four threads | 100,000 at 0.03 Hz in 20 populations, four threads | a million, one thread |
|---|--:|--:|--:|--:|
| `iaf_psc_exp`, 5 Hz | 1.8, 1.8 | 1.8, 1.8 | 0.84, 0.80 | 3.3, 3.3 |
| two currents, 5 Hz | 4.0, 2.6 | 3.9, 2.4 | 3.0, 1.3 | 5.1, 3.8 |
| two conductances, 105 Hz | 6.6, 5.8 | 9.3, 8.5 | | |
| Izhikevich, 11 to 14 Hz | 3.6, 2.7 | 3.3, 2.3 | | |
| AdEx, 16 to 24 Hz | 4.9, 3.9 | 5.0, 3.6 | | |
| white noise, 14 Hz | 7.8, 6.8 | 7.4, 6.6 | | |

`brunel.toml`, `sparse.toml` and `cobahh.toml` stayed within 1%. In 135 random models of equations, with drives, currents, noise and every method, the spikes and the bytes of the saved state were those of 3e61681d.

127,400 resting neurons with one current take 0.67 ns where they took 1.91, and `iaf_psc_exp` takes 0.59. In two small regions that learn, with six variables a neuron, the neurons went from 4.5 to 3.2 ns on a busy host.
A profile at a quieter time gave 1.4 ns to the loop, which seven columns in the second-level cache would allow in 1.1, 0.4 to the dense sums that plastic synapses leave, and 0.25 to the drive.

**The prices.** An operation of a step now counts 0.04 ns in the place of 0.083. The adaptive solver's further substeps gained nothing, so their share of the estimate rose to match.

## What was tried and dropped

- **Eight vectors side by side,** for the long chains of `log` and `cos`. AVX-512 has too few mask registers for their guards, so those went through memory. Noise gained nothing, and short programs lost a sixth to spills.
  Four are best for long programs, and two for short ones that would spill.
- **Prefetching the state,** 0.5 to 8 kB ahead, with 200,000 and a million neurons: within 5% either way.
- **Not storing a column that hardly ever changes,** by requiring that it does not: 3% at most, also with a million neurons.
- **Dropping each test for a NaN that another requirement implies:** three operations of 43, and no time.
- **A bit for each vector that has input.** Setting those waits for the last write to the same word. A byte for each does not, and halved that part of the profile.

## What stands in the way

- **The arithmetic,** by the table above. Fusing the exact method's products would save a quarter of the operations, and change every such model's bits.
- **Brian's scripts step about as fast as in its C++ mode on one core, and no faster.** Their neurons keep Brian's arithmetic to the bit, with a division for the refractory period and three more columns of doubles. That is 40 operations,
  and Brian's compiler may reorder and fuse its own. The same neuron in Ranvier's own terms takes half the time.
- **White noise** is Box and Muller's formula in double precision, with a logarithm, a root, a cosine and two words for each number: about 110 operations and two turns of the divider. A cheaper one would change the bits too.
- **AVX2 has no cheap masked store,** so each column is blended with its old value. Intel's CPUs take three operations for a blend, which makes that a third of the loop there. Two currents took 2.4 times the built-in kernel.
- **A block costs 0.5 to 1 µs a step** beside its neurons, in a flat profile of locks, clocks and histories. With delays of one step, that is as much as 500 neurons take.

**Memory.** Each block keeps its silent step's trace and profile: 10 kB for `iaf_cond_exp`, and 70 to 95 kB for `hh_psc_alpha`. With 600 populations of two Hodgkin-Huxley neurons a rank took 162 MiB, against 120 before.
A test of the plan found that, and the plan now counts it. Populations with the same equations could share them.
