# Ranks took another projection's list

**How it showed.** A model had a list between unions of populations, and another list after it. Its ranks failed with "the list has changed since the model was read".
If the later list's rows fitted the earlier one's bounds, the run went on with the wrong synapses and said nothing. No release had this.

**Found by.** Comparing a script for `ranvier.nest` with NEST.

**Cause.** A rank takes the paths of its lists from its own copy of the network. It paired two iterators, of which one gives a list for each pair of populations and the other one for each projection.

**Fix.** Both go by pairs of populations.

**Test.** `test_a_list_between_unions_is_not_mistaken_for_the_next`.

**Cost.** None.
