# A signal is saved as partial sums

**Decision.** Each rank sums its own neurons in integers, and saves what it has of each bin whenever it hands over output. Readers add the parts up. The digest is linear in the values.

**The problem.** Rates, LFP and BOLD needed every spike or every current. A sum over a population crosses blocks and ranks, and a bin crosses windows. Its bits and the commits' digests must
depend on none of those.

**Options.** These were reasoned about, and only the last of each was built.

- *Who adds up?* Ranks could reduce their sums through the exchange, or the leader could. Both need messages, and a part in every recovery. Partial sums are ordinary samples, so the
  outbox, commits, repairs, forks and recovery needed no change. The price is a store that grows with the ranks of a population.
- *An unfinished bin* could be state. Then the state would depend on what is recorded, and a fork could not record more. So it is saved as far as it has come, and readers give whole bins only.
- *The quantum.* One that follows from a variable's size needs a range that no model states. So all use 2⁻⁶⁴. Two additions of rounding constants split a value below 2³⁵ into two whole numbers, which are summed
  in 64-bit lanes, and then in 128 bits. That is exact for any value above 2⁻¹², so a mean voltage equals that of `math.fsum`. A sum is saved as up to three doubles that add up to it.
- *The digest* of a sample hashes its value, which would depend on the division. A signal's is the hash of its name, population and bin, times its quanta. The section's kind carries the bin, so `verify` needs no model.
  A NaN adds nothing to it, and is guarded only by the checksum.

**Sampling each ms.** A sample costs about as much as a neuron's step. So by default a bin shows the mean of one sample a ms, and `interval` asks for more.

**Currents.** A sample of the `iaf_psc` currents [looks ahead](bugs/a-recorded-current-was-too-low.md) to the next step's input. Gathering that early kept a set of sums for each block, out of the cache.
Such a sample now waits for the next step, unless the threads meet first. Traces gain from that too.

**Cost.** These are bins of 1 ms on all populations, as more processor time. The runs with and without a signal shared one core of a quiet AMD EPYC with AVX2, with drawn synapses. Each is the median of six.
An arrow leads from before the first remedy below to after it.

| network | inputs a neuron | rates | mean `V_m` | both currents of the LFP |
|---|--:|--:|--:|--:|
| `sparse.toml` | 20 | 0.8% | 3.6 → 2.7% | 31 → 11% |
| `family.py 903` | 190 | 0.5% | 2.5 → 1.6% | 25 → 17% |
| halvard-small | 2,000 | 0.8% | 1.6 → 1.3% | 14 → 9% |
| the microcircuit | 3,900 | 0.3% | 0.4 → 1.5% | 10 → 5% |

Single runs differ by a point or two. The aim of 3% is met for rates and for one variable, and missed for the LFP.

*First remedy: no copies.* A current went from the state to a column, had its late input added from two more arrays, and passed through the formula's registers for its `abs`. That took over twice as long as the sum.
A variable or its size is now summed where it lies, in one pass with its late input.

*Second remedy: the lookahead.* The sum then was 1.2% of halvard-small, and yet the LFP cost 9%. A sampled current needs each spike a step early, so blocks took one step at a time in place of two, and left the cache in between.
Now a block needs those spikes early only for a step at which it may come to rest. On a busy machine with AVX-512, medians of three, the LFP's cost fell from 24 to 18% for `family.py 903`
and from 10 to 7% for halvard-small, and stayed at 4% for the microcircuit. Between ranks that step is still lost.

What is left on a sparse network is a second pass over a state that is larger than the cache. The sum could go into the step's own loop over strips, at the price of a branch in every kernel. An `interval` of 2 ms takes half as many samples.

**A wrong guess.** The cost was thought to be all copies, which tracing the sum into the formula's machine code would save. On larger networks more of it was the lost lookahead, which no profile shows as a line of its own.

**BOLD and the LFP** were a few lines of NumPy. They moved to Rust when the exports and the report needed them too. To name them `LFP` and `NAME.BOLD` gave every reader both without new options.
Their constants were compared with public implementations of the two papers, and the papers themselves were not at hand.
The tests hold Python, the plot, the command, the three exports and the report to SciPy's solution of the balloon model, and to sums of each neuron's recorded currents.
That found a wrong first time in NWB: a BOLD signal's bins begin where its span does, and not at a multiple of their length.

Reading 254 populations over 20 s in bins of 1 ms takes 0.4 s for a rate, 0.07 s more for its BOLD signal, 1.5 s for the LFP, and 2.6 s for an NWB file with all of them.

**Left.** `run.rates(bin=…)` does not fall back on a signal. The command and the exports have the proxies only with their default parameters.
