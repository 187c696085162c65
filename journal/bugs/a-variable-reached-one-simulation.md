# A variable that was set between stages reached only one simulation of its model

**How it showed.** Three simulations of one model stood at 100 ms. After `E.set(V_m=-70, I_e=350)` all got `I_e`, and only the first got `V_m`. A simulation also lost the variable
if another had merely been made, or after `simulation.model = model.copy()`. If the value was the initial one, nothing said so.

**Found by.** A tester of the Python package.

**Cause.** The model holds the time and the variables that wait. The first run emptied those, and a new simulation or a copy put the time back to 0, so that they became initial values.

**Fix.** `Simulation.model` tells a model that it is given which time has been reached, so a variable is set there. For the rest, `_addressees.py` notes where the simulations stood for which a variable may
have been meant. One that would go on without it raises a `UsageError` that names the remedy. What is set after a fork was made is for the fork, and its trunk goes on as before.

**Test.** `test_a_simulation_does_not_go_on_without_a_variable_that_another_has_taken` and the three tests after it in `tests/package/test_changes.py`.

**Cost.** Simulations that go in step and have variables set need a model each.

**Tried in vain.** On paper: giving the variable to all that stand at that time. A script that perturbs one simulation and keeps another as its control makes the very same calls, and would get a wrong control without a word.
