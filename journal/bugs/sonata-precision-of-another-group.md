# The delay of a SONATA type took the single precision of another group

**How it showed.** 0.35 ms became 3 steps, and in PointNet 4.

**Found by.** The audit of e943d4d.

**Cause.** The type's value was filled into a column of single precision.

**Fix.** Columns are widened by their bits as they are read, which is what NEST gets.

**Test.** `test_the_delay_of_a_type_does_not_take_the_precision_of_another_group` in `tests/package/test_sonata_files.py`.

**Cost.** Such a column takes twice the memory while a circuit loads.
