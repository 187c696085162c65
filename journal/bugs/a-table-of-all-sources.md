# Building plastic synapses took a table of all sources

**How it showed.** The same 3 million synapses took 206 MiB to build among 2 million neurons, and 1,571 MiB among 32 million. The plan said 360.

**Found by.** The audit of e943d4d.

**Cause.** To find the length of each row, every thread counted in an array with 8 bytes for each neuron of the source population.

**Fix.** `SourceCounts` keeps a count only for the sources that have a synapse, and merges them whenever they have doubled. The second pass finds a row through the
table's own index.

**Test.** `building_plastic_synapses_takes_no_table_of_all_sources` in `crates/cli/tests/processes/memory.rs`.

**Cost.** Some sorting in the build, and a search for each synapse where few sources have any. No bit changes.
