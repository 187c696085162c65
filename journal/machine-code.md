# Equations become machine code

**Decision.** A program that runs often is compiled at run time to AVX2 or AVX-512, by a small register allocator of our own. The library `iced-x86` encodes the
instructions. The interpreter stays as the definition, and serves other CPUs, systems that forbid new code, and programs with `%` or a sampled function.

**The problem.** AdEx with the default solver took 53 to 130 ns a neuron and step, and [the interpreter's profile was flat](many-populations.md). Every operation
goes through memory. And a spike takes 160 tries in a nearly empty vector, where the interpreter pays for each instruction and has nothing to share that with.

**Options.**

- *A better interpreter.* Keeping a sum in registers had gained 4%, and lost as much with AVX2.
- *Fuller lanes.* Slow neurons are gathered from the whole block already. What is left is one neuron's chain of tries, which only a shorter latency helps.
- *Cranelift* has vectors of 128 bits, and [was slower than the interpreter](equations.md). LLVM would make the wheel many times as large. It was not tried.
- *Our own code generator.* The programs have no branches, and need 20 kinds of instruction. This was built.

**One meaning for both.** Each operation, with `exp` and `log`, is written once for any `Vector`. The interpreter runs that on the CPU's vectors, and the
compiler on vectors that record what is done to them. The first version gave the old digests at its first run. There are no masks as values: a comparison and
its choice are one node, so there is one class of registers. Four vectors go side by side, since one's operations wait for each other.

**What each change gains.** These are ns of processor time a neuron and step, delivery included. The programs of a row ran at once on one core of a busy EPYC, once each.
Differences under a tenth mean little.

| | interpreter | machine code, same bits | also fused and reordered |
|---|--:|--:|--:|
| `adex`, AVX-512 | 68 | 32 | 28 |
| `adex`, AVX2 | 81 | 50 | 43 |
| `coba`, AVX-512 | 33 | 19 | 15 |
| `coba`, AVX2 | 47 | 27 | 25 |
| `cobahh`, AVX-512 | 135 | 73 | 67 |
| `cobahh`, AVX2 | 179 | 132 | 126 |

The last column also has the cheaper generator, and only the first was optimized at link time. With that on both sides, `adex` gains 2.6 times with AVX-512 and 1.9 with AVX2,
`coba` 2.5 and 2.0, and `cobahh` 2.3 and 1.5. AdEx with NEST's `V_peak` of 0 gains 2.8 and 2.1 times, and `fly-neuron`, by the exact method, 1.7 and 1.5.

- **Fusing** covers the solver's sums, and `exp` in a derivative where [the last bit cannot matter](tolerances-and-last-bits.md). `a/exprel(x)` has one division in place of two.
  A user's own `a*b + c` is not fused: whether a product meets a sum depends on which parameters have been folded, so a neuron's bits would follow its neighbours' parameters.
  The plain `exp` keeps its bits, since the synapses of old spatial stores follow from it. The library's spike counts did not change, and its comparisons with NEST pass.
- **The order.** Substitution had put all stages of the conductances first, which filled the registers. Operations now come as late as they can. By itself that gain was within the noise.
- **Two vectors for long programs.** `cobahh` with AVX2 took 102 ns with two, 137 with three and 129 with four. `adex` took 41, 40 and 39. So a trace of over 1,200 operations gets two.

**The roofline.** One try of AdEx is 645 arithmetic instructions for each vector, of which 136 compare and choose. The estimate had been 420. Moves and spills make it 820 with
AVX-512 and 900 with AVX2. The code has about three quarters of the time, which comes to 7 instructions a ns on a thread whose sibling is busy. So what is left is the count
of operations. To try next: clamp the argument of `exp` in place of two choices, a polynomial of degree 11, and skip the new length where all lanes are far below their tolerance.
Short programs spent more on copying slots in and out than in their code, so most neurons now [take their step in place](silent-neurons.md).

**What went wrong.**

- One function with all operations, inlined into each of the interpreter's loops, made the crate take ten minutes to compile. It is a macro now, the interpreter is compiled for
  one number of vectors and not three, and a CPU without FMA calls a function.
- A thousand populations of 20 took 2.3 s to start, and their steps were hardly quicker than interpreted, as each had 50 kB of its own code. A step is now compiled by the thread that
  first takes it. Constants lie in a table, so equal code is shared. A biological second went from 148 to 68 s, against the interpreter's 166.
