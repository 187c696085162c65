# `--vary V_th=inf` was simulated with the default threshold

**How it showed.** The row for `inf`, `nan` or `1e999` was finished, with the rate of the default.

**Found by.** The audit of e943d4d.

**Cause.** Such a number became JSON's `null`, which removes the key.

**Fix.** It is refused, as `--set` refuses it.

**Test.** `values_to_vary_are_those_that_one_would_type` in `args/values.rs`.

**Cost.** None.
