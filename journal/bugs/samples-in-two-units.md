# `ranvier samples` mixed the units of two populations

**How it showed.** One population held `x` in mV and another in pA. `ranvier samples STORE x` printed both in one column, and so did `export --variable x`. Python refused.

**Found by.** A tester of the Python package.

**Cause.** The commands knew a variable by its name alone.

**Fix.** `SelectionArgs::recorded_variable`, which both use, refuses chosen populations whose units differ.

**Test.** `a_variable_is_not_read_in_two_units_at_once` in `crates/cli/tests/processes/equations.rs`.

**Cost.** Such a run is read with `--population`.

**Found later.** A tester of that fix found that `mV` and `mvolt` were refused as two units, as Python had always done. Both now compare what a unit means (`two_spellings_of_a_unit_are_one_unit`
and `test_two_spellings_of_a_unit_are_read_together_and_two_units_are_not`).
