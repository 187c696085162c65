# A NEST script with a few values of a synapse's parameter was refused on its finished store

**How it showed.** With five values of `alpha`, one of them the default, a store of 997cd109 was "a different run", although the bits were the same. No release had this.

**Found by.** An independent test of upgrades.

**Cause.** The work on values for each synapse first gave all synapses the default kind, and so numbered that first.

**Fix.** Only values that become columns take that way.

**Test.** The last test of `tests/pynest/test_values_by_synapse.py`.

**Cost.** None.
