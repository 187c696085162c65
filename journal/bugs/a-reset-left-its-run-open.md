# After `ResetKernel`, moving the last network's folder made every later network fail

**How it showed.** A loop moved each trial's folder away. The next `Simulate` raised `NoRunError` about the old folder, and so did each later one.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet.

**Cause.** `ResetKernel` committed, but only the next network's first `Simulate` finished the run. If that failed, it was tried again for ever. PyNN's `reset` did not even commit.

**Fix.** Both finish the run, and keep only the processes. If that fails, the network is forgotten all the same.

**Test.** `test_a_reset_finishes_the_run_so_that_its_folder_may_be_moved` and the test after it in `tests/pynest/test_stores.py`, and `test_a_reset_finishes_the_segment_so_that_it_may_be_moved` in `tests/pynn/test_stores.py`.

**Cost.** None. The same work is done earlier.
