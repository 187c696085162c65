# Storing the synapses of very few sources took three times the plan

**How it showed.** Three sources with 200 million stored synapses passed a `--memory` of 600 MiB by far.

**Found by.** The audit of e943d4d.

**Cause.** A source's row is put in order as a whole, at 10 bytes a synapse. The plan counted that for 32,768 synapses at most.

**Fix.** It counts a whole row for each thread that builds, and more for plastic synapses. So `--synapses stored` refuses such a model before it starts, and `auto` goes on
drawing the rows that it has no room to build. Building a list is counted at 40 bytes a synapse in place of 24: a million took 55 MiB where 37 were planned.

**Test.** `the_plan_counts_the_room_in_which_the_long_rows_of_few_sources_are_built` in `crates/cli/tests/processes/memory.rs`.

**Cost.** The memory is counted, and not saved. A second pass over the row would save it, at twice the time.
