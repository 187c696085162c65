# A loop that was run again got its answers in another order

**How it showed.** `simulation.weights()` listed synapses by target the first time, and by source when the script was run again on its store. A script that set weights from them was then refused at its own inputs.

**Found by.** Random scripts, run twice.

**Cause.** An answer that was not saved is computed again by one engine, and that path left out `Answer::merge`, which also sorts.

**Fix.** It merges too.

**Test.** `tests/package/test_random_loops.py`.
