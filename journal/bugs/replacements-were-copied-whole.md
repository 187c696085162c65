# A dense in-degree without multapses passed its plan while it was built

**How it showed.** A `fixed_indegree` of 6,000 among 10,000 neurons, without multapses and with `--synapses drawn`, took 505 MiB. The plan said 399.

**Found by.** A tester who worked as an operator.

**Cause.** A quarter of its draws repeat a pair, and their replacements are kept by the tiles. To store them, a block copied all of its own into one list and sorted that, at 16 bytes each.

**Fix.** Each tile has them in order already, so a block now takes those of 256 sources at a time. The stored rows are the same, and the model takes 293 MiB.

**Test.** `a_dense_indegree_without_multapses_is_built_within_its_plan`, in `crates/cli/tests/processes/memory.rs`.

**Cost.** One more pass over the replacements, to count them.

**Tried in vain.** Nothing.
