# A neuron lost its listed weights beside another neuron's heavy ones

**How it showed.** A list gave one neuron the weight 10⁹ and another 10⁻⁷. The second became 0.

**Found by.** The audit of e943d4d.

**Cause.** All neurons of a population count their input in one quantum, and the check compared it only with a list's heaviest weight.

**Fix.** If the quantum is above 10⁻⁹, the engine's check reads the list, and refuses it if some neuron's heaviest weight would be off by more than
1%. Light weights beside heavier ones of the same neuron pass, and so do weights under 10⁻⁹.

**Test.** `test_a_list_is_refused_if_a_neuron_would_lose_all_its_weights` in `tests/package/test_weights.py`.

**Cost.** One more pass over the list at a launch, for the few models whose quantum is that coarse.
