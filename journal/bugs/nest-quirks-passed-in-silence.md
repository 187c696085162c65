# Six faults of NEST gave other numbers than `ranvier.nest`, in silence

**How it showed.** NEST ignores `allow_autapses` and `make_symmetric` for arrays of ids. It gives the value of a skipped autapse to the next pair of `one_to_one`. A collection from before a later `Connect` reads and sets other synapses. It lists a connection to a `volume_transmitter` once for each thread. And with a `t_clamp` of one step, 103 of 269 spikes of `aeif_psc_delta_clopath` differ.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet. The clamp was known only to a test's comment.

**Cause.** The table of differences lacked them. NEST ends a clamp after the first substep of its solver, which is still short just after a spike. At resolutions of 0.01, 0.1 and 0.5 ms, spikes differed for clamps of up to 3 steps, and never with a `Delta_T` of 0.

**Fix.** Ranvier keeps its answers, and each call warns; a clamp does up to 4 steps. `num_connections` counts as NEST does.

**Test.** The cases from `FLAGS_OF_ARRAYS` to `SHORT_CLAMP` in `tests/pynest/test_differences.py`. Each shows that NEST differs, and that the nearest script agrees without a warning.

**Cost.** None.
