# Plastic projections between parts took room for the whole population

**How it showed.** 50 assemblies of one population, with a million synapses in 2,500 projections, took 713 MiB where 400 were allowed. Reading their weights did not end.

**Found by.** An independent search with stress and bad input.

**Cause.** Each projection kept an offset for each neuron of a block, in its table and again in each copy of the state. The copy was then cut into small pieces that each repeated all 2,500 columns. A reader decoded all columns for each projection.

**Fix.** Tables and columns hold only the lists that have values. A piece is never so small that its columns outweigh it. The reader's copy is kept by projection, and only the span of a projection's targets is made again.

**Test.** `tests/operating/test_memory.py`.

**Cost.** None was measured. The model now runs in 80 MiB.

**Tried in vain.** Sparse columns alone left 484 MiB in a rank with ample memory: most was in the pieces.

**What is left.** The store still has a length for each projection and neuron, about 2 bytes, since a run of format 4 goes on in that format. A finished state of over 256 MiB is still fetched once for each projection.
