# PyNN's background input depended on edits of other cells

**How it showed.** After its rate had changed, an edit of an unconnected cell gave a background other events. So did a new rate for another background onto the same
population.

**Found by.** An independent search of the connectors.

**Cause.** An entry's place in `poisson` keys its random numbers. Each new model dropped the spans that were over, and the drives of a population followed each other in
one list.

**Fix.** Only a change of its own drops a drive's spans, and `interleaved` gives each drive places that no other can move.

**Test.** `test_one_does_not_depend_on_its_neighbours` in `tests/pynn/test_background.py`.

**Cost.** Such scripts get other, equally valid events.
