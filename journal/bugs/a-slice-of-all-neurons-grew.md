# `E[:100]` of 100 neurons grew with its population

**How it showed.** A model stimulated `E[:100]`, and a sweep made E 100, 200 and 400 neurons large. All fired, unless the model had been made with more than 100.

**Found by.** A tester of the Python package.

**Cause.** A choice that held all neurons was the population itself.

**Fix.** It acts as the population for as long as it holds all neurons, but remembers its slice, indices or region, and the model spells that. A value that it is given is noted in `worked_out_from`.

**Test.** In `tests/package/test_parts.py`: `test_a_part_that_happens_to_hold_all_neurons_keeps_its_indices`, which also shows that older runs resume, and `test_nor_do_its_values_spread_to_new_neurons`.

**Cost.** A smaller size is now refused for such a slice, as for any other with an end.

**Found later.** A tester of the fix showed the same for `(E + I)[:100]`, `E[:200]` and `E[-100:]`. The first and the last keep their indices now: `test_other_choices_of_all_neurons_keep_their_indices_too`.

**Tried in vain.** The same for `E[:200]`. The next tester showed that it then meant 100 neurons of 150, which had been right, so that was undone. It is a known issue.

**Since then** a new size that would change such a slice is refused (dccf71e1).
