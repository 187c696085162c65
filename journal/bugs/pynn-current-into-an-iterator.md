# A current that PyNN injected into an iterator did not flow

**How it showed.** `inject_into(cells.all())` gave no current and no error.

**Found by.** The audit of e943d4d.

**Cause.** `CellSet.of` went through the cells twice.

**Fix.** It makes a list of them first. A cell that is named twice got the current once, and is now refused.

**Test.** `test_a_current_flows_into_cells_that_an_iterator_gives` in `tests/pynn/test_backend.py`.

**Cost.** None.
