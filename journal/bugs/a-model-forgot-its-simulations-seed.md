# `get` told the parameters of another seed once a simulation was gone

**How it showed.** Drawn parameters changed at the end of `with rv.Simulation(model, start_from=run):`, to those of seed 1. So they did for any simulation with a seed, once nothing referred to it.

**Found by.** An independent search of the clients.

**Cause.** A model refers to its simulation only weakly, and asked that for the seed.

**Fix.** The model is given the seed and the trial as a run begins, and keeps them.

**Test.** `test_a_model_tells_the_drawn_parameters_of_its_simulation_when_that_is_gone` in `tests/package/test_own_inputs.py`.

**Cost.** A simulation that names its parent by a path opens that once more.
