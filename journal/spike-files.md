# Spike files: gaps on a grid, in sections by neuron range

**Decision.** Spikes are stored as gaps along the grid of steps and neurons, in a Rice code, and in sections by range of neurons. That takes
1.75 to 2.6 bytes a spike, and a reader fetches only its own sections.

**The problem.** A large run keeps 10^9 spikes or more. They must take at most 3 bytes each, also when 1,000 ranks wrote them, and a
reader of one population or a resuming machine must fetch only its own share.

**Options.** Only the last was built; the others were ruled out by arithmetic.

- *Parquet.* Open and well known, but a window of a small model has a few hundred spikes and a footer is about a kilobyte. It is our
  export format instead.
- *A count for each step, then varint gaps between neurons.* A section of 4,000 neurons at 2 Hz has less than one spike a step, so the
  counts cost more than the spikes, and each gap is rounded up to whole bytes.
- *A general compressor on (step, neuron) pairs.* There is nothing to find in Poisson noise that the gaps do not already give.
- *Gaps along the steps-by-neurons grid, in a Rice code.* At 2 Hz and 0.1 ms one cell in 5,000 is set, so the entropy is 13.7 bits, or
  1.72 bytes. With the shift chosen from the mean gap, no burst can cost more than three bits above the logarithm of that mean.
  The codec is 70 lines, and a decoder in Python is 6.

**What was measured.** Bytes a spike, indexes included, for 998,400 neurons in 256 populations at 2 Hz, a 100 ms window, and the worst
placement, in which every rank has a slice of every population. The spikes are Poisson, not a simulation's. The test
`spikes_stay_compact_however_many_ranks_wrote_them` holds the last column.

| machines x ranks | ranks' sections, concatenated | tiny ones recoded by population (5968256) | and strays across populations (0e6a30c) |
|---|---|---|---|
| 1 x 1 | 1.75 | 1.75 | 1.75 |
| 1 x 1,000 | 10.79 | 1.75 | 1.75 |
| 8 x 125 | 10.79 | 1.88 | 1.88 |
| 32 x 32 | 10.86 | 2.25 | 2.25 |
| 128 x 8 | 10.86 | 3.86 | 2.62 |

The first column is 5968256 with `FEW_SPIKES` set to 1.

**Wrong guesses.** The design had the machine only concatenate what its ranks encode. But such a rank has less than one spike a
population in a window, and a header is about 12 bytes. So the machine recodes sections of fewer than 128 spikes, which bounds its work
by the number of sections, not of spikes. We then thought that enough, until the 128-machine row was measured: there a whole machine has
six spikes a population. Those now share one section, and pay seven more bits each for the other machines' neurons in between.

**The index lives in the part, not in the commit.** With the ranges in the record, interleaved placement would put 256 x 128 of them in
every commit. The record has only each part's hull, length and index checksum: 2.7 kB for one machine, 26 kB for 128. The price is one
more round trip for a ranged read of a part over 64 kB.

**Reading.** The reader keeps sections encoded and merges them through a heap, a step at a time, so a synchronous burst cannot blow up
its memory. It pays a heap operation for nearly every spike of a sparse model; a counting sort over slices of time should be faster and
was not built, because it loses that bound. `cargo run --release -p ranvier-store --example measure` timed all this at 27081bd (it is gone: `tools/benchmarks/read_speed.py` times real stores). Its only run so far
was on a heavily loaded machine, so take it as a hint: with 1.0e9 spikes in 5,002 records, opening the log and reading one population
over 100 ms took about a quarter of a second, nearly all of it for the log.
