# The runs of a sweep that was killed went on

**How it showed.** After `kill -9` of a sweep, its runs kept their cores until their end.

**Found by.** The audit of e943d4d.

**Cause.** The sweep ended them only when it was dropped.

**Fix.** Each asks the kernel for SIGTERM when the sweep ends, and so commits and stops.

**Test.** `the_runs_of_a_sweep_that_is_killed_end_too` in `sweeps.rs`.

**Cost.** None.
