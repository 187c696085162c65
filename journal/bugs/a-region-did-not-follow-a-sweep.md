# A region that was chosen in Python meant other neurons in a sweep

**How it showed.** `E[Circular(0.3, anchor=(0.5, 0.5))]` was stimulated, and a sweep made E four times as large. The 67 neurons that fired lay around (-0.2, -0.29). `E[::10]` stayed in one quarter of the sheet.

**Found by.** A tester of the Python package.

**Cause.** Indexing turned a region into indices at once, and closed a slice just after its last neuron. Only that reached the model.

**Fix.** A part of a whole population remembers the region or the slice that chose it. The model spells it so, a run finds it in its own population, and the part is chosen anew once the size or the positions differ.

**Test.** In `tests/package/test_parts.py`: `test_a_region_or_an_open_slice_is_chosen_anew_after_a_change`, `test_a_region_reads_its_neurons_in_a_run_of_another_size` and
`test_a_slice_with_a_step_keeps_its_share_when_a_model_is_scaled`.

**Cost.** A region is searched again at each check of the model. A part of a part stays a list of indices.

**Found later.** A tester of that fix found three flaws in it and one sibling. A part kept the script's own mask, so moving the anchor's array moved the part. It now keeps a copy. A new size changed a part's hash, and
each use of a region searched it again. And values that `set` gives to a region are by neuron, so they cannot follow it: a change of the positions is then refused.
The tests are `test_a_region_stays_where_it_was_chosen_when_its_anchor_is_moved`, `test_a_part_that_follows_a_new_size_stays_the_key_of_a_dictionary` and `test_positions_are_not_changed_under_the_values_of_a_region`.
A second tester found that the refusal outlasted a `set` of the whole population, and that equal parts differed after a new size. Both are mended. A sweep of a saved model or of a run still passed the refusal by,
since only the script's `Model` knew of the region. The model itself now names such values in `worked_out_from`, and the refusal is where overrides are applied, in `crates/model/src/edit/layout.rs`.
The test is `test_nor_are_those_of_a_saved_model_or_a_run`. The cost: earlier releases refuse a model with that key, and `Model.set` now raises a `ModelError`. Files and runs from before have no such note.
No hash is at once stable, quick and the same for all equal parts. A coarse one took 24 s for a dictionary of 2,000 parts. So a part keeps its first hash: after a change, it finds its own entry, but an equal part that is chosen anew does not.
