# A fixed degree in space held all its candidates

**How it showed.** An in-degree of 100,000 onto 400 neurons took 386 MiB while it built, for 13 planned.

**Found by.** An independent search with stress and bad input. Random models showed the same for long plastic rows.

**Cause.** To find the arrival at which a neuron has its degree, all arrivals of up to 2,048 neurons were listed. Plastic synapses were sorted in chunks of a fixed number of sources, however long their rows.

**Fix.** Beyond 1,024, a neuron's arrivals are only counted in bins, and drawn again for the one bin that matters. The plan counts that room. A chunk follows the length of the rows. No synapse changes.

**Test.** `crates/wiring/src/spatial/arrivals.rs`, and `tests/operating/test_memory.py`.

**Cost.** From a degree of about 900 on, the candidates are drawn twice.

**Tried in vain.** On paper: taking fewer neurons at a time. Candidates are drawn for whole cells, so each would be drawn up to 200 times.
