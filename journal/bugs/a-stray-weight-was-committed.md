# A stray weight was committed

*Replaced by [a synapse's one invariant](../a-synapses-invariant.md).*

**How it showed.** A `w` that `on_post` made negative, 10⁴⁰ or NaN was committed, and the run ended with 0, unless its source fired again.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** Only what `on_pre` passes on was checked.

**Fix.** Every event checks `w`. Synapses put their targets' events off, so the engine `settle`s them before a window is saved and before it reports a fault. Loaded weights are checked too, since a handover saves without that. Of several faults in one step, that of the first neuron and source is named.

**What else we considered.** A check at the save alone is cheaper, but then the windows would decide whether a weight that strays and returns ends the run. For the same reason a drifting weight is checked only at its events. A run of numerics 7 with such an excursion now fails when it is computed again; its model does not tell that beforehand.

**Test.** `test_a_stray_weight_ends_the_run_before_it_is_committed` and `editing::a_stray_weight_is_a_fault_of_the_engine_that_takes_it_over`.

**Cost.** A comparison for each event of a synapse that follows equations, and a pass over their weights at a load.

**Tried and undone.** So a drifting weight can be committed past its sign. 96cb5954 checked it before each event, read and save, and found by bisection the step in which it had left, so that each launch named the same.
A tester of that change showed two worse bugs. For a weight that dips and returns, the length of the windows decided whether the run ended. And a model in Brian's manner, which clips its drifting weight in
`on_pre` and `on_post`, no longer ran, so its runs of numerics 7 could not be repaired or restored. Only a look at every synapse in every step would be the same for all windows, and it would still refuse those models.
What is committed is the true solution of the model's equations, and no target ever gets it.

**A bug of the fix.** The same tester found that a dopamine run ended with a false error once learning was switched off and on again. A read was checked like an event, but after a pause the stored `w` is only
the value from which the true one follows. Reads are no longer checked (`test_a_drifting_weight_goes_on_from_where_a_pause_of_learning_has_left_it`).
