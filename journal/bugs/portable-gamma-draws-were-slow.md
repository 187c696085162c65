# Portable gamma and von Mises draws took 300 times as long as NumPy's

**How it showed.** A million weights from a `NumpyRNG` took 15 s.

**Found by.** An independent check of the fixes of the front ends. [The portable draws](pynn-draws-depended-on-the-cpu.md) had caused it.

**Cause.** Rejection sampling uses a varying number of uniform draws, so each value was made in a loop of Python.

**Fix.** `pynn/attempts.py` makes an attempt from every place in a stretch of draws, and finds those that follow each other by doubling pointers. The values are the same.

**What else was tried.** My first version never ended for a shape of 0, which uses no draws, and took the failed attempts after the last value.

**Test.** `test_many_values_are_drawn_at_once_and_are_those_of_single_draws` in `tests/pynn/test_portable.py`.

**Cost.** A million values take 0.2 to 0.4 s, about ten times NumPy's (one measurement, on a loaded machine). Those that each have their own shape are still drawn one by one.
