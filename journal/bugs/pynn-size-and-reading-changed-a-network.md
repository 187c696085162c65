# The size of a PyNN network, and reading it, changed what its seeds drew

**How it showed.** A seeded connector of more than 500,000 synapses joined other pairs if its weights had another seed. `get` before `set` gave other weights.
A sweep over the seeds of a script's store repeated the smaller projections, and a chain of 100 equal connectors took 1.9 GB.

**Cause.** A projection had one stream. The backend made up for that with lists, limits on their size, and a flag for whether a script had seen the synapses.

**Fix.** [The pairs and each value have a stream of their own.](../separate-streams.md) The lists, the limits and the flag are gone. Reading only fills a cache.

**Test.** `tests/pynn/test_seeds.py`, and `crates/wiring/tests/streams.rs`.

**Cost.** PyNN's rules draw other synapses than before, and drawn values take longer at each spike.
