# Held input decayed with another tau_m than in NEST

**How it showed.** `iaf_psc_delta` with `refractory_input` differed from NEST if `tau_m` was changed while a neuron held input.

**Found by.** The audit of e943d4d.

**Cause.** NEST works out on arrival what will be left of the input at the end of the refractory period. We let it decay step by step.

**Fix.** The kernel does it NEST's way. So `V_held` now shows what will be left.

**Test.** `test_held_input_keeps_the_tau_m_of_its_arrival_as_in_nest` in `tests/package/test_changes.py`, with the number of NEST 3.10.

**Cost.** Numerics version 6: with `refractory_input`, voltages differ in their last digits, and the pinned digest of the engine's saved state is
another. A call of `pow` for each step in which a refractory neuron gets input.
