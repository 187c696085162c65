# Most weights of a steep formula were 0

**How it showed.** With the weight `1 / (distance + 1e-9)` on a grid of 100 neurons, 9,216 of 9,900 weights were 0.

**Found by.** The audit of e943d4d.

**Cause.** A formula's weight is a short float that reaches down to 2⁻³¹ of the formula's bound. That bound is its value at the distance 0, even if no
pair has it.

**Fix.** The model's check estimates, from its sample of pairs, the lightest weight that matters: all lighter ones together are under a thousandth of
a neuron's input. The engine refuses a formula that would lose that weight, and so do `ranvier synapses` and `Model.synapses`, unless the model is a saved run's. The sums' quantum has to
resolve it too. The tail of a Gaussian profile is negligible by this measure, and is not refused.

**Test.** `a_formula_is_refused_if_weights_that_matter_would_become_0` in `crates/engine/tests/engine/values.rs`, and
`test_weights_that_a_run_would_refuse_are_not_listed` in `tests/package/test_weights.py`.

**Cost.** No bit changes. Such a formula has to be bounded by hand, since the least distance between two neurons is not known without looking at all
of them. The measure is an estimate, and takes a neuron's input to be at least a millionth of the formula's bound, or 10⁻⁶ if that bound is above 10⁵.

**Tried in vain.** At first that floor was 1 mV, pA or nS. So `1e-6 / (distance + 1e-9)` passed with 88% of a neuron's weights 0, and `1e-5 / (distance + 1e-6)**2` with all.
Without any floor, a Gaussian that is narrower than the grid would be refused.
