# Neurons as equations: one graph, and an interpreter

**Decision.** A neuron model is text in Brian's notation. It becomes one graph of expressions, solver included, which an interpreter runs
without branches on 64 neurons at once. A step is [now compiled](machine-code.md). The default solver is NEST's.

**The problem.** Of 19 published networks, 5 could be expressed. Conductances, Hodgkin-Huxley and a user's own equations were among the first
things that the others lacked. A kernel in Rust for each model would never end, and would not help whoever has a model of their own. Any
answer had to give the same bits on every CPU, and need no compiler on a cluster.

**Compiled or interpreted.** A throw-away trial timed one Fehlberg attempt, in ns a neuron. All three gave the same bits.

| | `iaf_cond_exp` | `aeif_cond_exp` |
|---|--:|--:|
| a plain loop in C, AVX-512 | 8 | 41 |
| an interpreter over 64 neurons at a time, AVX-512 | 13 | 29 |
| Cranelift, whose vectors have 128 bits | 21 | 55 |

So the interpreter, which is also the least code. `exp`, `log` and `sin` are our own, since a system's differ in the last bit.

**Which solver.** In the same trial, RK4 hit 4% of NEST's `aeif_cond_exp` spikes on the very step, and 33% with four substeps. Fehlberg's method
with the step control of the GNU Scientific Library hit all. So that is the default, written from the formulas in its manual.

**The solver is compiled too.** The first plan was a solver in Rust that calls an interpreted derivative. But then the threshold, the reset inside a
step and the held variables each need their own masks and loops, for each method. In what was built, a method is a function from expressions to
expressions, and a step is a few programs without branches. The machine has about 30 operations and knows no neuroscience, so a GPU would only need
them printed. Two things came free:

- `exact` is scaling and squaring of a matrix of expressions. With shared parameters it folds into constants, and with parameters by neuron it
  becomes a program that runs once. (That [grew too fast](matrix-exponential.md).) Equal time constants are no special case.
- Whatever depends only on parameters is moved out of the step, and in a derivative a division by it [mostly](tolerances-and-last-bits.md) becomes a
  multiplication.

**Slow neurons are set aside.** An AdEx spike takes up to 160 tries, while its 63 neighbours take one. Once half of a batch is done, the
rest is copied out, and goes on later with others from the whole block. Lanes never meet, so this changes no bit.

**Input has no lag.** The `iaf_psc` kernels add synaptic input [a step late](extra-step-of-lookahead.md), which gains a step of lookahead. Here it
is added in its own step. Otherwise a recorded `g_ex` would lack the spikes that NEST's has, and whether a model may lag would depend on what its threshold and
its reset read. The price is one exchange a step where delays are one step, in models whose steps are slow anyway.

**A NaN is an error of `advance`.** Each step sums the variables and subtracts the sum from itself, which is 0 unless one is infinite or NaN. The rank
then neither sends the step's spikes nor hands over its window, so the existing rules keep everyone else from passing it. Marking the neuron
and going on was rejected: all that it feeds would be quietly wrong.

**Against NEST.** Each of 197,781 spikes of twelve models fell on NEST's step, at the first try. The one mismatch was in the test, which started a current one
step early. A wrong guess: that traces would then agree to rounding. At `dt` = 0.25 ms `hh_cond_exp_traub` differs by 3 × 10⁻⁴ of its range, which is
within the solver's tolerance, and at 0.1 ms by 4 × 10⁻¹¹. Probably a last bit there decides whether a try is accepted.

**Whole networks.** With 3 seeds the AdEx example was 2.4% above NEST, and the two ranges did not overlap, which looked like a bias. With 9 it is 0.2%. COBAHH was
6.2% above with 6 seeds and 5.9% with 12, while single seeds range from 30 to 46 Hz. Means cannot settle that soon, so a test now gives both simulators the same
synapses, and all three examples then agree in every spike.

**Against Brian 2.** The fly-brain example gives all of Brian's 118,725 spikes, from the same texts of the equations.

**Speed.** In ns a neuron and step, delivery included, on one thread of a loaded machine; three alternating runs of 300 ms. The second column makes the number of
vectors a constant of the interpreter's loop (1, 4 or 8), and changes no bit.

| example | any number of vectors | a constant | `plan` forecasts |
|---|--:|--:|--:|
| `coba` | 35, 33, 35 | 33, 29, 27 | 35 |
| `adex` | 65, 65, 61 | 54, 52, 51 | 63 |
| `cobahh` | 165, 165, 159 | 145, 146, 145 | 172 |
| `fly-neuron`, by the exact method (four runs of 1 s) | 4.3, 4.3, 4.1, 4.1 | 4.4, 3.7, 4.0, 3.6 | 4.0 |

That is twice the trial's figure, which had no step control and an idle core. Over a third of the instructions of `coba` are the solver's weighted sums, each
term of which goes through memory. An instruction that keeps such a sum in the CPU's registers [gained nothing](many-populations.md). For the gates of `cobahh`
the thing to try is `c/exprel(x)`, which takes two divisions and needs one. On one thread NEST took 9 s, 19 to 29 s and 33 to 37 s for a biological second of `coba`, `cobahh` and `adex`, though not
under the same load. That is about 7, 3 to 5, and 6 to 7 times as long as here, and the aim is 8.

**Against Brian's C++ mode** (10796e4; the table is in `docs/performance.md`). With the same method the aim was 4 to 7 times its speed. On 8 cores of an
EPYC without AVX-512, the medians were 5.4 for `coba`, 3.3 for `adex` and 4.5 for `cobahh`. But much of that is Brian's OpenMP, which makes its `coba` four
times slower. On one core they were 0.55, 1.4 and 3.6. A step of `coba` by Euler's method is 28 instructions, each of which goes through memory, where
Brian has a compiled loop. In a profile with AVX-512 the interpreter had 43% of the time, and moving numbers into and out of its registers most of the
rest. Finding the neurons that fired with vectors took it from 4.5 to 4.1 ns a neuron. To win on one core, such short programs would have to be compiled.

**Left out.** Dimensions were not checked at first, since parameters were plain numbers. [Now they are.](units.md) `iaf_bw_2001` needs a number that travels with each spike, as short-term
plasticity will.
