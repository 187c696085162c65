# 10,000 PyNN sources with their own starts ran out of memory

**How it showed.** 2,000 such sources took 1.7 GB, and the need grows with the square.

**Found by.** The audit of e943d4d.

**Cause.** A population has one `start`. So it gets a schedule with the rate of every source at the start and the stop of every other.

**Fix.** A schedule of more than 25 million rates is refused, with the advice to split the population.

**Test.** `test_sources_with_too_many_starts_of_their_own_are_refused` in `tests/pynn/test_backend.py`.

**Cost.** That is about 3,500 such sources in one population.
