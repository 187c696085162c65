# Three more kinds of script lost their stores of numerics 7

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** A NEST script was refused if the ranks had drawn Poisson input for a parrot, and a SONATA circuit if its weight function had `np.exp`. `overwrite=True` retired the store of an unchanged PyNN script that recorded noise or edited background input.

**Found by.** Independent checks of the fixes of the front ends, which had caused all three.

**Cause.** Each script made another model than it had then.

**Fix.** The parrots of such a store are translated as they were, with a warning that a second spike of a step still comes in the next. `overwrite` computes those anew. A loaded circuit takes the stored weights where only their last bits differ. With `overwrite`, PyNN tries the old spelling of the first model, as `ranvier.nest` does.

**What else was tried.** My first version did that for any store. A script that set weights, whose old results were wrong, was then computed anew with the old draws, and differed from a new store. So a run whose projections change is not tried. A script that parts from its store only later gets a warning.

**What is left.** `overwrite` still retires such a SONATA store, and that of a PyNN script which draws values for the rows of a file.

**Test.** The last tests of `tests/pynest/test_old_runs.py` and `tests/package/test_sonata_files.py`, and `test_overwrite_keeps_one_without_new_weights` in `tests/pynn/test_old_script.py`.

**Cost.** A launch of a circuit with weight functions opens its store once more.
