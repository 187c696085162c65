# An override or a second draw had no effect

**How it showed.** A sweep over `initial.V_m` gave equal rows if the model assigned `V_m` at time 0. Two `set(V_m=distribution)` in one step drew the same numbers. `model.set` took a list for a parameter that synapses read.

**Found by.** Independent searches of the operator's tools and of the clients.

**Cause.** The assignment comes after the initial value. The step alone keyed an assignment's draws. An override of `params` was checked without the projections.

**Fix.** Such an override is refused, a later call for the same neurons gets another `draw`, and a value by neuron is checked with the whole model where synapses may read it.

**Test.** `tests/package/test_edits.py`.

**Cost.** None.

An assignment to a part of a population was [refused later](a-swept-value-was-overruled.md).
