# A current was refused because it had no effect on the first neuron

**How it showed.** `stimulate` said that no current has any effect, for more than 64 neurons whose gains began with 0.

**Found by.** The audit of e943d4d.

**Cause.** It checks a stand-in for the population, which has the parameters of the first neuron.

**Fix.** For a current into a model of one's own, the stand-in has the population's real parameters.

**Test.** `test_a_current_is_taken_although_it_has_no_effect_on_the_first_neuron` in `tests/package/test_equations.py`.

**Cost.** Such a call takes time in proportion to the population's arrays.
