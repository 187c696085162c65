# Setting one synapse changed the others

**How it showed.** A lesion of one dopamine synapse made one onto an unconnected cell end at 0.995 for 1.909.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** An assignment took all synapses of the projection through an idle event, which clips a drifting weight. An assignment of any other variable did the same, and at least changed last bits.

**Fix.** Only the chosen synapses have that event.

**Test.** `test_setting_one_synapse_changes_no_bit_of_another`.

**Cost.** None that we expect.
