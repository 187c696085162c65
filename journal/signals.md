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

**Cost.** These are bins of 1 ms on all populations of a network with only 120 inputs a neuron, which is near the worst case. The programs ran at once on one busy core.

| | more time |
|---|--:|
| rates | 1 to 2% |
| mean `V_m` | 6% |
| both currents of the LFP, at first | 34% |
| the same, deferred and in vectors | 24% |

A plain variable has since stopped passing through the formula's registers, which was about a third of its cost in a profile. The aim of 3% is met for rates, and missed here for the rest. The cost goes with the
neurons, so it is a smaller share wherever synapses dominate. What is left is copies: from the state to a column, to the registers, and back. Tracing the summation into the formula's machine code would save those.

**BOLD and the LFP** are a few lines of NumPy on a signal. Their constants were compared with public implementations of the two papers, and the papers themselves were not at hand.
The tests compare the balloon model with SciPy's solution, and the LFP with sums of each neuron's recorded currents.

**Left.** Signals are not in the SONATA, NWB and Parquet exports. The report shows the recorded signals, but not the LFP or BOLD that follow from them. `run.rates(bin=…)` does not fall back on a signal.
