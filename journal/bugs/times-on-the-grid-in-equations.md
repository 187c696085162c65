# In equations, `t > 0.7*ms` held a step early

**How it showed.** `t > 0.7*ms` was true at 0.7 ms. `t % (0.3*ms) == 0` held in 3 of the first 166 periods, `int(t/dt)` gave 42 in step 43, and `t - last >= 0.7*ms` waited seven steps or eight.

**Found by.** A tester of the Python package, beside Brian.

**Cause.** `t` is the step times `dt`, in binary, and was compared to the last bit. Brian does the same in seconds, and so errs at other times.

**Fix.** A script means decimal numbers, so that is what it gets, and not Brian's rounding. `system/rounding.rs` gives `t` a margin of 2⁻⁴⁴ of itself and 10⁻¹⁰ ms, and carries it through sums, multiples
and remainders. Comparisons, `sign`, `floor`, `ceil`, `int`, `%` and `//` take what is within that margin as equal. The value of `t` is what it was.

**Test.** `crates/equations/tests/equations/time.rs`.

**Cost.** A few instructions for each such operation. Only models that have one can change. The margin does not pass through other functions, a conditional or a variable, so `sin(t) > 0` and
a comparison of two stored times are as exact as before.

**Found later,** by a tester of that fix. `clip((t - start)/rise, 0, 1)` with a rise of 0 or nearly had a margin of 1 also where it gave a bound, so that `1 > 0.5` was false.
Now `clip`, `min` and `max` hand on the margin of what they choose, and magnifying a time widens its margin to 1/16 at most. `a_clipped_ramp_has_its_bounds_however_steep_it_is` shows it.

**Tried in vain.** On paper: making `t` the nearest number to its decimal value. That changes the last bit of every model that reads the time, and mends neither `%`, nor `t/dt`, nor a difference.
