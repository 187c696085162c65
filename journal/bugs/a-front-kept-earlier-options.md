# `nest.setup` kept the options of an earlier `setup`

**How it showed.** After `setup("scratch", overwrite=True)` and `ResetKernel`, `setup("paper")` retired the run in `paper`.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet.

**Cause.** The next network takes over the processes by `Simulation.reset`, which keeps the options that it is not given.

**Fix.** `segments.begin` names every option, for all three fronts.

**Test.** `test_no_option_of_an_earlier_setup_holds_for_the_next` in `tests/pynest/test_stores.py`.

**Cost.** None.
