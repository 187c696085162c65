# A stray weight was committed

**How it showed.** A `w` that `on_post` made negative, 10⁴⁰ or NaN was committed, and the run ended with 0, unless its source fired again.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** Only what `on_pre` passes on was checked.

**Fix.** Every event checks `w`. Synapses put their targets' events off, so the engine `settle`s them before a window is saved and before it reports a fault. Loaded weights are checked too, since a handover saves without that. Of several faults in one step, that of the first neuron and source is named.

**What else we considered.** A check at the save alone is cheaper, but then the windows would decide whether a weight that strays and returns ends the run. For the same reason a drifting weight was at first checked only at its events, and so could be committed past its sign. It is now checked before each event, read and save, and a bisection finds the step in which it left, so each launch names the same. A weight that leaves and returns between two such looks is still not seen; no result has it. A run of numerics 7 with such an excursion now fails when it is computed again; its model does not tell that beforehand.

**Test.** `test_a_stray_weight_ends_the_run_before_it_is_committed` and `editing::a_stray_weight_is_a_fault_of_the_engine_that_takes_it_over`.

**Cost.** A comparison for each event of a synapse that follows equations, and a pass over their weights at a load.
