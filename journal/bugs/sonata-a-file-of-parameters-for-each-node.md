# SONATA nodes that each named their own file of parameters crashed the loader

**How it showed.** It ended in an `AttributeError`.

**Found by.** The audit of e943d4d.

**Cause.** `dynamics_params` was always taken for a group, and BMTK also writes it as a column.

**Fix.** As a column it names each node's file, and nodes with different files become different populations.

**Test.** `test_each_node_may_name_its_own_file_of_parameters` in `tests/package/test_sonata_files.py`.

**Cost.** None.
