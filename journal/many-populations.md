# Thousands of populations, and where a static step spends its time

**Decision.** Nothing may look at all populations once for each of them. Three loops did. The neurons' kernels stay as they are, since
the ways to make them quicker that were found would gain a few percent of a run.

**The problem.** The same 100,000 neurons in 100, 1,000 and 5,000 populations (`tools/benchmarks/populations.py`) took 0.1, 1.6 and 33 s to
their first step. The first guess was the engine's build, and it was wrong: alone that took 0.03, 0.14 and 0.6 s. A profile of the whole
command with 5,000 populations, on two threads of a busy EPYC:

| share | what | now |
|--:|---|---|
| 49% | Cutting groups into ranks summed a rank's load anew for each group that it took. | The load is a running sum. |
| 31% | The forecast of memory went through all inputs for each source, to see how much of it a rank hears. | One pass finds that for all sources. |
| 9% | An idle thread looked at all its blocks twice for each step that it prepared. | It goes on where it was, and prepares one in 16 of its blocks at a time. |

The starts now take 0.1, 0.7 and 3.4 s, and a biological second 3, 9 and 37 s. No function has more than 3% of what is left. A block costs
about 0.5 µs a step beside its neurons, however few they are, because its ten inputs, its history and its state have left the cache when its turn
comes. Only [blocks of several populations](scheduling-blocks.md) would cure that.

## The neurons' step

All figures are from one thread, with the machine's other cores busy. The yardstick is a plain loop in C for AVX2, which has drive, input, update and threshold in
one pass, a mixer of two multiplications as its generator, and 32-bit sums. Both ran in turn on one core, with 12,000 neurons that have ten inputs each.

| ns a neuron and step, with its drive | the loop in C | AVX2 | AVX-512 |
|---|--:|--:|--:|
| `iaf_psc_delta` | 0.55 | 1.1 | 0.7 |
| `iaf_psc_exp` | 0.55 | 1.2 | 0.8 |
| `iaf_psc_alpha` | 0.9 | 1.8 | 1.2 |

With 500,000 of the last, whose 22 MB do not stay in the cache, it is 2.4 ns.

**The factor of two with AVX2 is a count of instructions**, and no wait. The update of 16 `iaf_psc_exp` takes about 100. Of those, some 35 are for what the loop in C
lacks: a second receptor, `V_min`, a resting potential that is kept to the last bit, and a refractory voltage that is kept and not set to 0. The drive takes 0.7 times
as long as the update, and about half of its instructions are the 13 rounds of Threefry. One loop for both would save only the store and the load of one column. By these counts,
refractory neurons in a list and a cheaper generator would gain a third. The neurons have about 15% of an ordinary run, so that is 5%, and neither was built.

In ten generated networks of 40,000 to 500,000 neurons, drawing synapses took up to 49% of a short run, finding rows in their index up to 11%, the weights' quantiles up to 12%,
adding up to 17%, and delay buffers up to 25%. A factor of two has to come from there.

## AdEx with the adaptive solver

`examples/adex.toml` takes 53 ns a neuron and step with AVX-512, and 80 to 90 with AVX2. A network of 500 takes 160 ns, since each spike's 160 tries run in a
nearly empty vector. The interpreter has 87% of the time, and its profile is flat: `exp` and `log` 18%, the solver's sums of products 20%, other stores 13%, and
choosing the next instruction and its operands 15%.

- **A sum of products that stays in the CPU's registers**, which [had been the next thing to try](equations.md), changed no bit and gained 4% with AVX-512. With AVX2
  it lost 4%, since 64 lanes need all 16 registers. It was not kept.
- **Fused multiplications in `exp`** could save at most half of its 15%, and would change the bits of every such model. It was not built.

The arithmetic alone is about 420 vector operations a try, or 6 ns a neuron. To come near that takes machine code that works on several vectors
at once: the seven evaluations of a try wait for each other, which is why [a plain loop in C](equations.md) was slower than the interpreter.
