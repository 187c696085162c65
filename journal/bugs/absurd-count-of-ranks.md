# An absurd count of ranks in a log aborted `report`

**How it showed.** It was found by reading the code: the report makes a table with a row for each rank that a record claims.

**Found by.** The audit of e943d4d.

**Cause.** `Epoch::of` took any count.

**Fix.** It calls a record damaged that has more than four times the ranks that a launch may ask for.

**Test.** `a_record_with_an_absurd_count_of_ranks_is_damaged` in `crates/report/src/tests.rs`.

**Cost.** None.
