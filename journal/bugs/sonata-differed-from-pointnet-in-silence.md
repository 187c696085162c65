# SONATA circuits differed from PointNet with no warning

**How it showed.** PointNet ignores values of single nodes and edges, a `delay` beside the groups, `edge_group_index` and `node_type_id` in a node set, and plays the first of two inputs twice. Also, all reports got the shortest interval, so one of 0.6 ms beside one of 0.4 lacked half of its times.

**Found by.** A reading of the project's own records for differences that were only described.

**Cause.** They had been closed by describing them.

**Fix.** `load` warns of each. Reports with several intervals get their greatest common divisor, with a warning. The first test for `edge_group_index` compared it with the edge's row in the file, and warned of BMTK's own circuits; PointNet takes a group's values in their order.

**Test.** `test_what_is_left_out_is_pointed_out` in `tests/package/test_sonata_mistakes.py`.

**Cost.** None.
