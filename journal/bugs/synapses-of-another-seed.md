# `run.model.synapses()` gave the network of seed 1

**How it showed.** Of the 493 pairs that it gave for a run of seed 7, that run had 28. A sweep over seeds measured the same network in each row.

**Found by.** A tester of the Python package.

**Cause.** The default seed was 1, and a run did not tell its model another.

**Fix.** The model of a run, and its copies, have that run's seed as their default.

**Test.** `test_the_model_of_a_run_gives_the_synapses_of_its_seed` in `tests/package/test_model.py`.

**Cost.** None.
