# A replay is a rank whose peers are the store

**The problem.** After a long run one wants a variable that was not recorded. `verify --repair` could already compute a run again, but only whole, so a
run from a cluster did not fit on a laptop.

**The choice.** The same `Replay`, whose engine owns only the chosen neurons and receives the committed spikes of their sources. Changes, inputs and a fork's
first state come from the code that repairs, so they cannot go another way here.

| question | options | choice |
|---|---|---|
| How to sample | ask the engine after each step, or give its network a trace | A trace. A query shows an assignment of its own step, and a recording does not. Weights are queried, since their records need a checked model |
| Payloads, which no store has | save them, or work them out from each source's spikes | Work them out, with the engine's own `SourceFactors`. That needs the sources' state at a fork's start |
| Unrecorded sources | refuse, or compute them too | Generators and what only they feed are computed. Anything else could draw in the whole network unasked, so it is named, and the user may choose it too |
| Scattered neurons | a range each, or one across gaps | Gaps of up to 512 are computed, since each range draws its tile's rows for itself. That number is a guess |

**Measured,** once each, on four cores of a busy AMD EPYC. The run is 1 s of halvard-medium (1M neurons, 10G synapses), which took 216 s of processor time.

| | wall | processor |
|---|--:|--:|
| `V_m` of 100 consecutive neurons, a million rows of CSV | 0.62 s | 0.66 s |
| `verify --sample 100` | 5.9 s | 16.6 s |

So the cost goes with the tiles and not with the neurons: one neuron in each of 100 tiles costs a thirteenth of the run.

Later, on four cores of a busy machine with AVX-512, as medians of three:

| run | what | Python | the command |
|---|---|--:|--:|
| COBA | `V_m` of one neuron over 100 ms | 0.016 s | 0.032 s |
| | of 100 over 1 s | 0.10 s | 0.16 s |
| | of 3,200 over 1 s, 32 million samples | 1.5 s | 3.3 s |
| `learning.py 77`, 75M synapses | `V_m` of 100 neurons over 1 s, from a kept state | 0.14 s | 0.16 s |
| | the weights onto 2,000 neurons, 1 s after one | 1.3 s | 1.3 s |
| halvard-full, 80G synapses | `V_m` of 100 consecutive neurons over 1 s, in an ordinary area | 0.8 to 1.3 s | 0.8 to 1.5 s |
| | in the area that fires at 39 Hz | 1.8 s | 2.0 s |

The aim for the last two was 10 s. That replay took 80 MB, where the run had taken 518 s on five cores and 4.9 GiB. What the command takes beyond Python is the writing of CSV.

**A wrong guess.** "A population without variables" was to stand for generators and parrots. A parrot has variables, since it is written as equations.
