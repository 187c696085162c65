# A small machine read the parts of a large one whole

**How it showed.** A machine with 140 MiB took 147 to 152 while it loaded state that a machine with 4 GiB had saved.

**Found by.** A reviewer of [the fix for resuming](resuming-took-more-memory.md).

**Cause.** `StateReader` gave at least one part at a time, and the plan counts parts of the machine's own size.

**Fix.** A part that is larger than a batch is read in portions of its sections, which have about 256 KiB each.

**Test.** `a_part_that_is_too_large_for_its_reader_comes_a_few_sections_at_a_time` in `crates/store/tests/store/streaming.rs`, and
`a_small_machine_loads_the_parts_of_a_large_one_within_its_memory` in `crates/cli/tests/processes/memory.rs`.

**Cost.** Such a part's index is read again for each portion.
