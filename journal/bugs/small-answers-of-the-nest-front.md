# Small answers of the NEST front were not NEST's

**How it showed.** `GetConnections(target=...)` listed devices by source, so a list of weights landed on other synapses. `SetDefaults` did not reach
the weight of a `tsodyks_synapse_hom`. An oversized mask gave 625 synapses for 960. `Distance` wrapped by the wrong layer. A degree of 2.5 became 2. A
multimeter with an offset had a sample too many. `NEST_DATA_PATH` was ignored. The same seed before two large rules gave different pairs.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and two others.

**Cause.** Each had been written from NEST's manual or from the commonest case.

**Fix.** Each follows NEST's source. An oversized mask tries two images of the torus along each axis, as NEST does. A rule takes the streams of an
earlier one if all draws since the seed was set are the same. Counting streams from 0 at each seed would have changed scripts without this bug, and
made twins that NEST does not make. Copies of a script under `srun` are refused like those under MPI.

**Test.** `tests/pynest/test_defaults.py`, and `test_the_same_seed_before_two_equal_rules_gives_the_same_pairs` in `test_seeds.py`.

**Cost.** The synapses of an oversized mask are listed. As in NEST, `GetConnections` with a target finds no connection between two devices.
