# What the NEST front cannot do was ignored, or refused too late

**How it showed.** A `bernoulli_synapse` onto a recorder or a volume transmitter passed all spikes. A new `U`, `Wmax` or `tau_minus` ended the
simulation with a `DifferentRunError`. Creating `hh_cond_exp_traub` or `ignore_and_fire` after `Simulate` was refused.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and two others. Trying each pairing of source, synapse and target
in NEST added failing synapses from currents, the `start` of a volume transmitter, and values such as a negative `std`.

**Cause.** `Connect` and `set` took anything, and the translation looked only at what it knew. Late neurons rested with their defaults, with which
those two fire.

**Fix.** `nest/_pairings.py`, `_devices.py` and `_limits.py` refuse at the call, which tries its values on copies first. Recorders get thinned spikes,
and a transmitter may have no input. The two models rest with parameters that keep them silent.

**Test.** `tests/pynest/test_refusals.py`, and the tests of failures in `test_slices.py`.

**Cost.** A script with a value that NEST refuses too now stops there.
