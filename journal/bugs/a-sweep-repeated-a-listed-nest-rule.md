# A sweep over the seeds of a NEST store repeated a rule that had become a list

**How it showed.** After a script had set single synapses of a `fixed_indegree` rule, seeds 1 and 2 of its stored model gave the same digest, in silence.

**Found by.** An independent check of the fixes of the front ends.

**Cause.** `drawn_with_seed` was set only for the draws of the script's own generator, and the engine draws a rule that is listed.

**Fix.** Any listed rule that may be random sets it too, also between runs.

**Test.** `test_so_it_does_if_a_random_rule_has_become_a_list` in `tests/pynest/test_seeds.py`.

**Cost.** Such a sweep is refused. Its script has to be run with each seed.
