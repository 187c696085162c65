# A sweep over seeds repeated values that a script had worked out from a rule's synapses

**How it showed.** A script scaled each cell's current by its number of inputs. With another seed, its stored model had new synapses and the old currents.

**Found by.** Reading, during [the fix for lists](pynn-a-sweep-over-seeds-repeated-its-lists.md). `ranvier.nest` had it too.

**Cause.** Reading a rule did not mark the model as `drawn_with_seed`.

**Fix.** Both fronts mark it once the script gives any value after it has read or counted random synapses. Nobody can tell whether that value stems from them, so it is taken to. Reading alone, and recording spikes afterwards, mark nothing.

**What is left.** A store of numerics 7 has no record of what its script drew or read. Values that a script works out from spikes or samples were [marked later](other-seeds-repeated-a-scripts-own-draws.md).

**Test.** `test_the_model_of_a_store_refuses_a_seed_that_would_repeat_its_draws` in `tests/pynn/test_seeds.py`, and the last test of `tests/pynest/test_seeds.py`.

**Cost.** A script that only prints the number of synapses before it builds on has to be run with each seed too.
