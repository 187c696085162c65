# Reading weights hung in a forked worker

**How it showed.** It waited for ever if the parent had read the weights of more than 8,192 targets.

**Found by.** The audit of e943d4d.

**Cause.** The child inherited rayon's global pool without its threads.

**Fix.** Each reading has a pool of its own.

**Test.** `test_reading_weights_leaves_no_threads_that_a_forked_worker_would_wait_for` in `tests/package/test_weights.py`.

**Cost.** A few threads are started for each group of batches.
