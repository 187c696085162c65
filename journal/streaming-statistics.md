# Statistics in one pass, on one thread

**Decision.** Rates, CVs, Fano factors, correlations and spectra come from a single pass over the ordinary reader, in a crate of their
own that the command, the report, sweeps and Python share. A neuron is 32 bytes of integer sums. *The pass [now uses all cores](reading-on-all-cores.md).*

**The problem.** The only way to a CV was `trains()` or `to_neo()`, which hold every spike: 21 s and 20 minutes for ten seconds of halvard-full,
and several GB.

**Options.**

1. NumPy, a window at a time. No new Rust, but the report and the command could not use it, and each window needs a sort by neuron.
2. Threads, each with some populations. It was the first plan, on the guess that 400 million cache misses would not fit into the aim of 30 s.
   But correlations between populations then need the threads to meet, and one large population would gain nothing.
3. One thread. The spikes of a step are sorted by neuron and their updates do not depend on each other, so the misses overlap.

The third was built first, as the simplest. It was timed on Poisson sources with the neurons, populations and about the spikes of ten seconds of halvard-full: 8 million, 64
and 242 million (`tools/benchmarks/statistics-speed.sh`, idle cores, one try each). It took 22.2 s, of which a profile put 63% in the update of a train: the misses did *not* overlap,
with two divisions and the reader's work between them. Now all trains of a step are prefetched before any is updated, they lie in huge pages, and the bin is found once a step.
That takes **11.9 s** (193d522), against the aim of 30. The report, which reads the last 100 million spikes for this, takes 5.7 s.

**Integers.** Sums of squared intervals and counts are exact, and a variance is one subtraction in 128 bits. So a perfectly regular train has a CV of
exactly 0, and no result depends on the windows.

**One matrix of correlations**, for a sample that the populations share, and not one for each population. It also has the pairs between populations,
and its size does not grow with their number. The price is few pairs in each of many populations: 64 of them get 31 neurons each.
