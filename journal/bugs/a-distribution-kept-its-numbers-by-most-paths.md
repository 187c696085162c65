# A distribution kept its numbers by most paths, and an old script was refused for drawing anew

**How it showed.** `model.set` of `populations.0.currents.0.amplitude`, of a whole stimulus or of `params` gave each stage one pattern. So did a parameter's own path just after a `reset`.
And a script that set a stimulus after a simulation with a temporary store was refused by its store of numerics 7.

**Found by.** An independent test of [the first fix](a-stimulus-kept-its-numbers.md).

**Cause.** One regular expression decided which paths draw anew. Whether a run was old was asked at the call, of the simulation before.

**Fix.** A value is taken apart down to its parameters and the fields of its stimuli, whatever its path. The model notes which draws it has given, and they are taken out when it goes to a store of numerics 7.

**Test.** `test_a_distribution_draws_anew_by_any_path` in `tests/package/test_edits.py`, and the last of `test_old_scripts.py`.

**Cost.** A whole table that is set again draws all its distributions anew, unless they have a `draw`.

**Left.** A sweep does not take those draws out, so an old one that follows such a simulation counts as another.
