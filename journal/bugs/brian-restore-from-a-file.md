# A Brian network from a file was refused, or crashed

**How it showed.** From 20,000 synapses on, the run after `restore(filename=...)` was refused for synapses that "have changed". Without any `connect` it ended with an `AttributeError`.

**Found by.** Two independent searches.

**Cause.** The fingerprint of spikes on their way was a rule's stream, which another script does not have. The check for `connect` counted on Brian to raise.

**Fix.** A listed rule has the fingerprint of its list, and `store` lists all rules first. Synapses from `restore` count as connected. Brian stores no delays, so `restore` fits them to the new number of synapses, or refuses.

**Test.** `test_a_state_from_a_file_brings_its_synapses_and_spikes` and the two after it in `tests/brian/test_rules.py`.

**Cost.** None.
