# One seed gave a Brian script other noise, where Brian repeats it

**How it showed.** The fifth call of a seeded function gave other spikes than the first four. In a second `run`, a seeded `PoissonGroup` fired differently if another group had another drive.
After a first fix, its 40 spikes still became 39 with a monitor of synapses, and 26 with an idle `network_operation`.

**Found by.** Two independent tests of the Brian device.

**Cause.** The engine keyed a draw by its population's place, its own place in the model's text, and the engine's step. Places followed names, so `neurongroup_10` came before `neurongroup_9`.
The step was shifted to make room for spikes on their way and to align monitors, and was subdivided for pauses. Each segment of a run also drew a new key.

**Options.**

| | |
|---|---|
| The same room before each run, of 256 steps | The first fix. It missed monitors, operations and runs from time 0, and cost 256 idle steps a run |
| A hash written in the equations | Not tried. It cannot serve draws by spike, or the failures of a projection |
| One offset and stride for the whole model | Not tried. Each task has a phase of its own, and phases can lie further apart than a stride |
| Each draw names its stream and its ticks | Chosen |

**Fix.** Noise follows the order in which objects were made, and Brian's own step.

- The language has `rand(stream, first, every)`, and a `bernoulli_synapse` has `ticks`. The device numbers streams by the ages of a group's objects, and counts the ticks of each object's own clock since the `run` or the `seed`.
- Whatever draws comes first in the model, by age.
- All segments of a run share one key until the script calls `seed`. So an operation that changes a parameter leaves the noise alone.

A plain `rand()` has the ticks (0, 1) and its old key. A model with each kind of plain draw gave the same 6,157 spikes before and after.

**A wrong guess.** Streams and ticks did not suffice for `x = 0.5*x + rand()` at a spike. The engine counted a step's arrivals through all receptors of a neuron, so other synapses moved the numbers.
A named stream in an ordered receptor now counts only the spikes that this receptor has left.

**Cost.** A subtraction for each stream and strip of neurons, and a division where a tick has several steps. That was not timed. The idle steps are gone.

**Limits.** Synapses that a change turns into a population, which the device reports as slow, draw from other streams. A draw in a receptor belongs to the step in which the spike arrives, so it moves with that pathway's own delay.
Synapses that fail draw otherwise if their weights are listed than if those are equal.
A worker's task without a `seed` still gets its noise by the worker. The device cannot tell tasks apart without hooks into each kind of pool, and a key made from the model would give equal trials equal noise.

**Test.** `test_one_seed_gives_each_condition_the_same_input` and the four tests after it in `tests/brian/test_reruns.py`, and `tests/package/test_named_streams.py`.
