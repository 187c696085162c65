# PyNN's stores of the last release did not resume from their scripts

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** A script with two background inputs onto one population, which set the rate of one, got a `DifferentRunError` from its own store of numerics 7.
So did scripts with `np.exp` in a function, with drawn values for the rows of a file, with a `start` that was set in the past, or with weights that were set to what they were.

**Found by.** An independent trial of the front ends' fixes found the first. Random scripts that the last release ran, and this one resumed, showed the kinds.

**Cause.** Those fixes gave every script another model, also where the old one was as valid.

**Fix.** `setup` looks at the numerics of the store's first segment. For a run of numerics 7, `pynn/old_runs.py` has the script spelt as it was then.
Of 112 random scripts, 96 now resume to the same bits. Each of the others does something whose results were wrong: 15 set the `mean` of a noise between runs, and one has a refractory period just above a step.

**What else was tried.** No single order of a population's drives is both independent of its neighbours and the old one: the old release put the second span of either drive where the other could need it.
With `overwrite=True` the new spelling holds, since a new run must not depend on what it replaces. A SONATA circuit is loaded before its store is known, so this does not reach its weight functions.

**Test.** `tests/pynn/test_old_script.py`.

**Cost.** `setup` opens the store. Such a run keeps its old definitions in all that is added to it.
