# A parameter that only `initial` reads changed nothing in a fork or a stage

**How it showed.** With `initial="tau = tau0 * (1 + 0.1*rand())"`, a sweep of `tau0` from a warm-up gave the same rate in each row, without a word. A change between stages was taken, and did nothing.

**Found by.** A tester of the Python package.

**Cause.** All parameters counted as something that may change on the way.

**Fix.** One that only `initial` names counts as an initial value: a change in the same store is refused, and a fork warns, as it does of the others.

**Test.** `a_parameter_that_only_initial_reads_counts_as_an_initial_value` in `crates/model/tests/model/continuing.rs`.

**Cost.** None. A parameter that `initial` reads through a named expression of the equations is not recognised.

**Found later.** A tester of the fix showed that it missed lists, such as `asc_init` of `glif_psc`, and parameters that the equations declare. Both count now: `so_does_a_list_or_one_that_is_declared`.
That took the last line of a long equation for a declaration, as the next tester showed: `but_not_one_that_an_equation_reads_where_it_looks_like_a_declaration`.
