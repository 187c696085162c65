# The adaptive solver tries the whole step first

**Decision.** A step of `rkf45` begins with a short program that tries the whole step. Only the neurons that fail it go through the general try.
Without a `tolerance`, linear equations with fixed coefficients are solved exactly.

**The problem.** [Machine code](machine-code.md) had left AdEx at 645 operations a try, and at 63 ns a neuron and step on a whole machine with AVX2.
Nearly all tries cover the whole step, are accepted by far, and then work out a next length that is never used.

## What the first try leaves out

- **The next length.** After a whole step that is accepted, NEST's rule wants a step or more, and how much more changes nothing. That saves a logarithm, an exponential and the divisions.
- **The seventh slope.** It only makes the allowed error larger. The first try allows what a slope of 0 would, and whatever it refuses gets the general try.
- **Most of the conductances' stages.** With a fixed length, each stage of a linear synaptic variable is a constant multiple of its first value.

So the substeps are still NEST's, and only last bits change. The four examples below kept every spike of 200 ms, and the comparisons with NEST pass.
The solvers' `exp` also got a shorter chain, with a clamp in place of two choices. It was not timed by itself.

Processor seconds for the neurons in 200 ms. Both programs ran at once on one core of a Zen 5.

| | AVX2, before | after | AVX-512, before | after |
|---|--:|--:|--:|--:|
| `adex` | 1.08 | 0.47 | 0.59 | 0.39 |
| the same with NEST's `V_peak` of 0, and `Delta_T` = 2 for all | 1.37 | 1.05 | 0.86 | 0.70 |
| `coba` | 0.16 | 0.065 | 0.11 | 0.065 |
| `cobahh` | 0.88 | 0.81 | 0.44 | 0.42 |

On 32 threads of a Zen 3, ten times `adex` went only from 63 to 42 ns.

## Linear equations

The first try made the leaky neuron of `examples/family.py` a seventh *slower*, and that showed what nobody had timed: it took 35 ns a step, where the built-in one takes under 2.
Its current has 0.5 ms, so a whole step is near the tolerance. By our reading of NEST's rule, a short last substep then leads to a short first one, and the neuron never gets back to whole steps.
A model without NEST's kind of tolerance now always tries the whole step.

Such a model mostly needs no substeps at all, and Brian too solves it exactly. That took the neurons from 0.89 to 0.09 s with AVX2, and from 0.50 to 0.09 with AVX-512.
Linearity is judged with all parameters unknown. Otherwise a parameter of 0 would decide the method, and with it the columns of the state, so a fork could not change that parameter.

## Not kept, and left

- Two vectors side by side in place of four, to spill less: 5 to 25% slower.
- The first try of AdEx has 385 operations and 150 moves with AVX2. Fusing the user's own sums of products would save about 40, and is [ruled out](machine-code.md).
- A spike to a `V_peak` of 0 is a chain of about 160 tries, each of which waits for the last. With delays of one step, all threads wait for that.
- Short programs still spend about two fifths of their time on copying the state in and out.
