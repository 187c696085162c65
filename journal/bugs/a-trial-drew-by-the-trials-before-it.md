# A trial's initial values depended on the trials before it

**How it showed.** With `reset(trial=k); E.set(V_m=rv.Uniform(...))`, trial 1 had other values in a loop than alone.

**Found by.** A lead of an independent search of the clients.

**Cause.** The model numbered the draws of all its runs together, although such a value belongs to one run.

**Fix.** Each seed and trial has its own count, which begins at the model's. A run of numerics 7 keeps the common one, and so resumes.

**Test.** `test_a_trial_draws_its_initial_values_whatever_trials_came_before` in `tests/package/test_own_inputs.py`, and the last of `test_old_scripts.py`.

**Cost.** The trials of such a loop now begin alike, as the manual says of drawn initial values. To vary them, give the distribution the trial as its `draw`.

**Choices.** Keying the draw by the trial would have changed every trial that is run alone, against that rule. Parameters and stimuli still count through all runs: they belong to the model, and the manual promises a new draw at each call.
