# A model of your own kept its caller's dictionary

**How it showed.** A `NeuronModel` or a `SynapseModel` took the `params` that their dictionary held when it entered a network, and not those with which it had been checked. Definitions that a loop made from one dictionary all had the last values.

**Found by.** The seeded test of scripts, as soon as it spoilt each argument after its line.

**Cause.** The two classes kept their arguments, and spelt them at each use. The other pieces of a model copy their dictionaries.

**Fix.** They copy their dictionaries and lists.

**Not changed.** An array in a piece such as `FromArrays` or `Current` is read when a model takes that piece. A copy would double the memory of a large list.

**Test.** `test_a_definition_keeps_what_its_dictionaries_and_lists_held` in `tests/package/test_fixed_calls.py`.
