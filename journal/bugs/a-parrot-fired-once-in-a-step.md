# A parrot that was a target fired at most once in a step

**How it showed.** If neurons or plastic synapses led to a parrot, a second Poisson spike of a step came a step late, and any other ended the run.

**Found by.** An independent search of the connectors. [The first fix](a-parrot-depended-on-its-block.md) left this part open.

**Cause.** Only sources could fire twice in a step, and a source cannot be a target.

**Fix.** The front's parrot counts what arrives, and gives that as its model's `spike_count`. So the `gamma_source` that stood for many Poisson parrots
is gone, with its limits on later rates and connections. Copies of each parrot, of which the nth fires the nth spike, were rejected: a plastic synapse
has to see all spikes of its two ends.

**Test.** `tests/pynest/test_parrots.py`, with bursts at both ends of plastic synapses.

**Cost.** More than 64 spikes in a step end the run. So do two, if a `weight_recorder` follows the synapses of such a parrot: its bursts are not known
beforehand, so no fork can tell the weights between. The targets of such parrots sum their input in steps up to 64 times as coarse, which changes last bits.
