# A refractory period of PyNN or SONATA could be a step too long

**How it showed.** A cell with a drawn `tau_refrac` fired a step later than NEST's. So did one with a `t_ref` of 2.2004 ms. Periods in single precision were suspected too, but were right.

**Found by.** The random scripts of `tests/pynn/test_random_scripts.py`.

**Cause.** NEST rounds a period to microseconds before it rounds it up to steps.

**Fix.** `refractory_period` puts those on the grid that are less than half a microsecond longer.

**Test.** `test_a_refractory_period_counts_in_microseconds`, in `tests/pynn/test_beside_nest.py` and in `tests/package/test_sonata_files.py`.

**Cost.** None.
