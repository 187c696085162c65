# PyNN's connectors made other synapses than were asked for

**How it showed.** `"NoMutual"` gave mutual pairs with a fixed number. A connection set with weights connected other cells than it named. A file's row with
a target out of range was dropped, and a source of -1 became the last cell.

**Found by.** The audit of e943d4d.

**Cause.** What PyNN's own code hands to the backend was taken on trust. It ignores that option, gives cells for indices in one connector, and checks a
file only in part.

**Fix.** Cells become indices. Mutual pairs under that option are refused, and so is any index that is not a whole number within range.

**Test.** `test_no_mutual_is_refused_where_pynn_would_ignore_it` and the two tests after it, in `tests/pynn/test_projections.py`.

**Cost.** None.
