# The same Brian script was refused at random on its own store

**How it showed.** With `on_pre="g_ampa += 0.2; g_nmda += 0.02"`, 10 of 21 reruns were refused. With two noises it took another hash seed, and one `seed` gave two results.

**Found by.** An independent test of the Brian device. The order of `(constant over dt)` variables was found by the new test.

**Cause.** The translation went through a set of arrays, which hash by address. Brian itself writes noises, subexpressions and `(constant over dt)` variables in the order of sets of names.

**Fix.** The arrays keep the order of their statements. Statements that Brian takes from a set are sorted by name, as far as they do not depend on each other, before Brian's optimiser numbers its temporaries.

**Test.** `test_neither_hash_seeds_nor_garbage_reach_a_model` in `tests/brian/test_reruns.py`.

**Cost.** None.
