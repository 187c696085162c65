# Each rank of a sheet kept the territory of every other

**How it showed.** With 8,000 neurons each, a rank took 82 MiB among 1,024 ranks and 342 MiB among 16,384. The plan said 63 for both.

**Found by.** The audit of e943d4d.

**Cause.** To find its 45 peers, a rank covered the neurons of every rank with boxes, and kept them all.

**Fix.** A `Territory` keeps only the hull of each of its ranges. It makes the boxes again, and keeps them, once that hull turns out to be within reach.

**Test.** `a_rank_of_a_sheet_keeps_no_boxes_of_the_ranks_that_are_out_of_its_reach` in `crates/cli/tests/processes/memory.rs`.

**Cost.** None in the routes, which are the same. While it finds them, a rank still has a hull for each other rank, as it has an entry in the plan.
