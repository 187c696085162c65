# A variable that was set between stages reached only one simulation of its model

**How it showed.** Three simulations of one model stood at 100 ms. After `E.set(V_m=-70, I_e=350)` all got `I_e`, and only the first got `V_m`. A simulation also lost the variable
if another had merely been made, or after `simulation.model = model.copy()`. If the value was the initial one, nothing said so.

**Found by.** A tester of the Python package.

**Cause.** The model holds the time and the variables that wait. The first run emptied those, and a new simulation or a copy put the time back to 0, so that they became initial values.

**Fix.** A model has at most one simulation, and a new one ends the old. A variable that waits is set where the model's next run begins, also in a copy.

**Test.** `test_a_new_simulation_of_a_model_ends_the_old_and_gets_the_variables` and the tests after it in `tests/package/test_changes.py`.

**Cost.** A trunk that goes on after a fork needs a model of its own.

**Tried in vain.** The first fix noted for which simulations each variable might have been meant, and refused the others' next stages. It could not tell all cases apart.
On paper: giving the variable to all that stand at that time. A script that perturbs one simulation and keeps another as its control makes the very same calls, and would get a wrong control without a word.
