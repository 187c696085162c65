# A large `bernoulli_synapse` rule made the noise depend on its seed

**How it showed.** Two networks were wired under different values of `rng_seed`, and simulated under the same. An unconnected neuron had other noise if one wiring seed was also the last.

**Found by.** An independent check of the fixes of the front ends.

**Cause.** The failures of a rule had to follow the last seed, so that became the run's trial, unless both seeds were equal. The trial keys all noise.

**Fix.** The last seed keys the rule's stream for `p_transmit`. Only a run of numerics 7 still has a trial.

**Test.** `test_the_seed_before_simulate_decides_the_noise_and_no_synapse` in `tests/pynest/test_seeds.py`.

**Cost.** None.
