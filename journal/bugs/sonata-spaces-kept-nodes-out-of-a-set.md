# Spaces after a value kept SONATA nodes out of a node set

**How it showed.** With `Rorb ,` in a table of types, a clamp for `["Rorb", "Pvalb"]` reached only the second type, without a word.

**Found by.** Loading variants of a circuit's files, as people and spreadsheets save them.

**Cause.** Only the columns that decide the model were stripped.

**Fix.** All values of a table are. A value of a node set that no node has gets a warning, as all else that has no effect in PointNet either.

**Test.** `test_spaces_around_a_value_do_not_keep_a_node_out_of_a_set` in `tests/package/test_sonata_files.py`.

**Cost.** None.
