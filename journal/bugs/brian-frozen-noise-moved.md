# One seed gave a Brian script other noise, where Brian repeats it

**How it showed.** The fifth call of a seeded function gave other spikes than the first four. In a second `run`, a seeded `PoissonGroup` fired differently if another group had another drive.

**Found by.** An independent test of the Brian device.

**Cause.** The engine keys noise by a population's place and by its own step. Places followed names, so `neurongroup_10` came before `neurongroup_9`, and helper populations came in between. The step was shifted by the age of the oldest spike on its way.

**Fix.** Whatever draws comes first in the model, by age. A run with noise that does not begin at 0 always leaves room for 256 steps, or for as many times that as the longest delay needs. `seed` in an operation begins a new segment.

**Still open.** A `network_operation`, a monitor of synapses, or anything else that needs another stride or lead, changes how Brian's steps map onto the engine's, and so the noise. So does beginning at 0 and not later. The cure is a key by Brian's step for each draw, which needs a new part of the engine's language. A hash written in the equations was considered and not tried: it could not serve draws by spike.

**Test.** `test_one_seed_gives_each_condition_the_same_input`, with one expected failure, and `test_each_call_of_a_seeded_function_gets_the_same_noise` in `tests/brian/test_reruns.py`.

**Cost.** A later run with noise takes 256 idle steps.
