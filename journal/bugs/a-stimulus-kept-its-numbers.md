# A stimulus that was set to a distribution again kept its numbers

**How it showed.** `light.set(amplitude=rv.Uniform(0, 100))` in a loop presented one pattern each time, while a parameter that is set so draws anew. So did `model.set` of that amplitude.

**Found by.** An independent search of the clients.

**Cause.** Only parameters and variables were given a new `draw`.

**Fix.** Each value of a stimulus gets the next one once a simulation has used its last distribution. Its other values keep theirs. A script whose store has a run of numerics 7 keeps the one pattern, and so resumes.

**Test.** `test_a_stimulus_draws_anew_when_it_is_set_to_a_distribution_again` in `tests/package/test_edits.py`, and `test_old_scripts.py`.

**Cost.** The first such call of a run opens its store.

**Choices.** Drawing anew at every call, as parameters do, would also change scripts that have no `Simulation`, whose store is not known at that call. Their old stores would be refused.
