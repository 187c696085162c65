# A Clopath synapse differs from NEST's, which forgets depression

**How it showed.** With the default delay, a weight came to 0.417 for NEST's 0.500.

**Found by.** An independent search of what Ranvier assumes of other programs.

**Cause.** It lies in NEST. `clopath_archiving_node.cpp` keeps the amounts of depression for `max_delay` and one step, and gives 0 for any older time.
A synapse asks for the time one delay before its spike, and asks up to `min_delay` after that spike. So with all delays equal, a spike in the middle
of a slice gets no depression. With `max_delay = 3`, which is no part of the model, NEST gives Ranvier's weight to six digits.

**Fix.** None. Ranvier keeps the rule's depression at each presynaptic spike, and `docs/from-nest.md` lists the difference.

**Test.** `test_a_clopath_synapse_keeps_the_depression_that_nest_keeps_only_with_room` in `tests/pynest/test_slices.py`. It takes the place of a case
that expected NEST's 0.500.

**Cost.** None.
