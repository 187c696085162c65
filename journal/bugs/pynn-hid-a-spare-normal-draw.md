# A `NumpyRNG` hid its spare normal draw from NumPy

**How it showed.** After an odd number of normal draws, `beta`, `chisquare` and all later draws were not NumPy's. If those draws came before `setup`, a store of the last release refused its script.

**Found by.** An independent check of the fixes of the front ends. [The portable draws](pynn-draws-depended-on-the-cpu.md) had caused it.

**Cause.** Normal draws come in pairs, and the second was kept in an attribute of our own.

**Fix.** Between calls it is in NumPy's state. So `seed`, `get_state` and `set_state` are NumPy's again.

**Test.** `test_numpys_other_distributions_share_the_spare_normal_draw` in `tests/pynn/test_portable.py`.

**Cost.** A call for a single normal value takes 89 µs in place of 23, on a loaded machine.
