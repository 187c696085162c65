# More scripts for NEST and PyNN lost their stores of the last release

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** `DifferentRunError` from an unchanged script that draws before `setup`, calls `reset` before its first `run`, or begins with a network of devices.
With `overwrite=True`, a store whose results were right was retired, and computed again with other bits.

**Found by.** An independent check of the fixes of the front ends. [Those](nest-scripts-lost-their-old-stores.md) [fixes](pynn-stores-of-the-last-release-did-not-resume.md) had left `overwrite` out on purpose.

**Cause.** `setup` decided on the old translation, by the first segment alone. It cannot know what was computed before it, nor whether a script with `overwrite` has been edited.

**Fix.** Numbers and listed weights that are within 2 · 10⁻¹⁵ of those in a run of numerics 7 stand for the stored ones (`_fronts/old_bits.py`). Using NumPy's functions until `setup` was rejected: new stores would depend on the CPU again.
With `overwrite`, a simulation without that option first tries one step of the store. NEST's front gives it the old translation of a copy of the network. Only if the store has that step does the script get old bits,
so that no new run has them. If a later stage differs, the run keeps its numerics, and the script finds it again. Later segments are restored to be tried. PyNN's `setup` also looks at the second segment, and NEST's front looks past networks without a store.

13 random NEST scripts of two segments were run by the last release, and then with `overwrite=True`. The five that resume without the option kept their results, and each of the 13 resumed its store afterwards.

**Left as it is.** With `overwrite`, PyNN takes only the old last bits. Its other old choices are made while the network is built, and its wrong timing of new weights is among them, for which `overwrite` is the cure.
So recorded noise, edited background input and the rows of a file are still computed anew. An old store whose ranks drew Poisson input for parrots stays refused, since it would go on firing second spikes a step late.

**Test.** `tests/pynn/test_old_script.py` and `tests/pynest/test_old_runs.py`, with stores of that release.

**Cost.** One more launch for each old segment with `overwrite`, and for NEST a passing copy of the script's network. That launch warns that the store holds more than its one step.
