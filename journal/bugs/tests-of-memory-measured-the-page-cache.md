# The tests of memory measured the page cache

**Found by** CI, where a plan of 15 MiB met a peak of 27 and a limit of 26.6. An independent test then made it fail 10 times of 10, by copying the program with `cp`.

**The cause.** `VmHWM` includes the resident pages of the program's own file. Those are 17 to 26 MiB in a rank, by how the file lies in the page cache. The rank's own memory was 5.

**The options.**

| measure | in the small case | against it |
|---|--:|---|
| `VmHWM` | 24 to 31 MiB | the page cache |
| `VmHWM - RssFile` | 4.6 to 6.1 | varies by 1 to 4 MiB with the allocator's pools |
| a counter in the global allocator | | an atomic operation in every allocation of the product, and a way to read it |
| **a counter that the test preloads** | 2.4 to 3 | counts room that is never written, and not the allocator's waste |

**The fix.** A test preloads `count_allocations.c`, which wraps `malloc` and keeps each process's peak in a file. Every limit stays as it was, and the program counts as a constant. Waste is still watched: the resident size without the program's pages must stay within the plan itself, with no factor. The tests of pools and of whole machines keep to that second measure.

A second reader found two of the replacements looser than the old tests. Those in Python held the resident size only to the allocations and 50 MiB, so the counter now notes that size too. And the pages of a dry run take 15 to 20 MiB, so each test takes the end that makes it stricter.

**What the count then showed.** Three margins had been narrow for reasons of the product.

| test | it showed | cause | now |
|---|---|---|---|
| a million spike times | 213 or 284 MiB, by chance, of 295 | A launch's heartbeat reads the run's header while the launch does. Each made a copy of its model, of 70 MiB, only to compare it | Equal models are compared in place: 153 or 220 MiB of 298 |
| a small machine loads large parts | 98 to 106 MiB of 110 | The machine's own process takes 7 to 14 MiB, by how many parts are on their way. The plan counted those parts, and not the process | The plan counts 3 MiB for it. The least memory is then 120, of which 111 are taken |
| a random model with an assignment | 97 MiB allocated, of 84 and a limit of 97.4 | An assignment lists its synapses and their values, and the list had grown by doubling | The list gives its spare room back |

An assignment still takes 16 bytes for each synapse of a block, which the plan does not count.

**The cost.** A launch needs 3 MiB more `--memory`.

**The tests.** `memory.rs`, `moving.rs` and `test_memory.py`, by `peaks.rs` and `peaks.py`.
