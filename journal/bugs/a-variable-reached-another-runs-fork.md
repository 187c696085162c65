# A variable that ended a trial began the next

**How it showed.** A loop of `advance` and `set(V_m=...)` ends with a `set`. The next `reset(start_from=warm)` applied it at the warm-up's time, so three equal trials gave 16, 8 and 12 spikes.
A variable that was set at 100 ms also acted in a fork from 50 ms, in a sweep or a `change_at` of another run, and once more when the simulation was given an earlier copy of its model.

**Found by.** An independent search of the clients.

**Cause.** The variables that wait beside a model did not say in which run and at which time they were set.

**Fix.** Each has its `Point`, and `acting_at` leaves out those of other points wherever a run begins after time 0. A run is known by its store or by its identity, so a backup counts too.

**Test.** The last three of `tests/package/test_own_inputs.py`, and `after_a_detour_that_ends_with_inputs` in `test_random_scripts.py`.

**Cost.** A script that set a variable just before `reset(start_from=warm)` has to set it just after.

**Choices.** A run from time 0 still takes these variables as initial values, as the manual promises. One that is set after the simulation has ended belongs to no run, and still acts where the model's next one begins.
