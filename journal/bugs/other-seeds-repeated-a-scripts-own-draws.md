# A sweep over the seeds of a front's store repeated what its script had drawn or worked out

**How it showed.** The rows shared the lists and values that a PyNN script had drawn with a `NumpyRNG`, and the currents that a script had set from its spikes.

**Found by.** A reading of the project's own records for differences that were only described.

**Cause.** Only the simulator's own generator, and reading a rule's synapses, marked the model as `drawn_with_seed`.

**Fix.** Any generator that PyNN draws from marks it, and so does any value that a script gives after it has read spikes, samples, variables or learnt weights. Finished stores of 997cd109 are still followed, since the mark decides no result.

**Test.** `test_the_model_of_a_store_refuses_a_seed_that_would_repeat_its_draws` in `tests/pynn/test_seeds.py`, and `test_so_it_does_if_values_may_follow_from_results` in `tests/pynest/test_seeds.py`.

**Cost.** Such a sweep is refused until `drawn_with_seed` is set to null.

**Left.** What a script draws with NumPy itself arrives as plain numbers, and is its input. Older stores have no such mark.
