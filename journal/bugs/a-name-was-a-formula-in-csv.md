# A population's name was a formula in the CSV of a signal

**How it showed.** `=1+2` was a whole cell of the header.

**Found by.** An independent search with bad input.

**Cause.** Names were only quoted.

**Fix.** One that begins as a formula does gets an apostrophe before it.

**Test.** `test_a_population_s_name_is_no_formula_in_csv`.
