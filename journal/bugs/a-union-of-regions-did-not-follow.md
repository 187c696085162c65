# A union of regions meant other neurons in a sweep

**How it showed.** `stimulate(E[a] + E[b], ...)` with two circles that overlap, and a sweep that made E four times as large: the neurons that fired lay elsewhere on the sheet. So did those that such a union recorded.
And two circles that shared no neuron at first gave the current twice to those that they shared later.

**Found by.** A tester of the Python package.

**Cause.** The parts of one population are joined into indices, since a model's `neurons` cannot be a union. Whether they overlap was judged once.

**Fix.** Python notes such a union in the population's `worked_out_from`, and an override that it cannot follow is refused (`crates/model/src/edit/layout.rs`). Parts that stay apart still follow.

**Test.** In `tests/package/test_parts.py`: `test_a_union_of_regions_that_has_become_indices_is_not_left_behind` and `test_the_regions_of_a_union_follow_a_new_size_unless_they_come_to_share_neurons`.

**Cost.** Such a model needs a sweep of the function that makes it, and earlier releases refuse its file.

**Tried in vain.** Letting the union follow was not built. Stimuli that overlap draw their noise as one entry, so two entries would change the spikes of existing runs.

**Found later.** A tester of the fix found two flaws in it. A note outlived a variable that was set between stages, or a recording that was replaced, and refused an ordinary `scaled`. And it was dropped if an override changed one item.
Notes now name paths, and only an override of that very path drops one. The tester also found siblings, which are now refused: a list or `OneToOne` on a union of regions, a union that holds all neurons, and a member that an assembly's region had left out.
The tests are `test_what_has_left_the_model_does_not_hold_its_size_back`, `test_the_values_of_a_region_count_until_all_of_them_are_replaced` and `test_other_unions_that_cannot_follow_refuse_a_new_size`.
With very many regions or lists, an override of a size took 0.6 to 0.9 s, where it had taken 0.01 s.
A second tester showed that those refusals were too wide: for `record("spikes")`, which changes nothing, for slices that hold all neurons at any size, and for an area far from the region. The note now holds the region, and only neurons that enter it are refused.
And a region's variable that waited after a pilot still passed `scaled`. The tests are `test_unions_that_are_right_at_any_size_do_not_hold_it_back` and `test_the_variable_of_a_region_that_waits_is_neither_scaled_nor_forgotten`.
A third showed that a union which holds all neurons only by its region had lost its note (`test_a_union_that_holds_all_neurons_only_by_its_region_refuses_new_positions`), and two needless refusals while a variable waits. Those are a known issue.

**Since then** those two refusals are gone (dccf71e1).
