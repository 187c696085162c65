# SONATA's default delay could be rounded down

**How it showed.** At a `dt` of 0.3 ms, edges without a delay took 0.9 ms, and in PointNet 1.2.

**Found by.** An independent search of the connectors.

**Cause.** NEST rounds its default of 1 ms up, and only a given delay to the nearest step.

**Fix.** `_Edges._delays` does the same.

**Test.** `test_the_default_delay_is_rounded_up` in `tests/package/test_sonata_files.py`.

**Cost.** None.
