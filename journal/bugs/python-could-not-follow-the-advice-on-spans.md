# Python could not follow the advice to choose a span

**How it showed.** After a change of what is recorded, `weight_traces` and `weight_histograms` asked for a span, and took none. `export` and `report` advised "from 100 or to 100".

**Found by.** An independent search for relatives of fixed bugs.

**Cause.** The first two always read the whole run. The command's options were turned into keywords only by their spelling.

**Fix.** Both take `start` and `stop`, and the advice names those.

**Test.** `test_recorded_weights_are_read_on_either_side_of_a_change_of_recording` in `tests/package/test_weights.py`.

**Cost.** None.
