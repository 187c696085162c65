# A PyNN current at half steps lost every other sample

**How it showed.** A square wave with times of 2.5, 3.5, 4.5 ms and so on, at a step of 1 ms, brought twice its charge. A pulse of one step could last two, or none.

**Cause.** Times were rounded to the even step, so 3.5 and 4.5 ms fell on the same one, where the later counts.

**Fix.** Halves go up, in one function for currents and delays. Where two times still share a step, as PyNN allows, a warning names the amplitude that has no effect.

**Test.** The last two of `tests/pynn/test_backend.py`.
