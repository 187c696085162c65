# Under a seed, the noise of an executor's tasks depended on its `chunksize`

**How it showed.** A script that calls `ProcessPoolExecutor.map` was run again with other chunks. Four of its six trials got other noise, and new stores.

**Found by.** An independent test of the Brian device.

**Cause.** [The seeds of tasks](brian-pool-noise-followed-the-worker.md) were given out in `submit`, and `map` submits whole chunks.

**Fix.** `map` takes one key and numbers its tasks, as that of a `Pool` does. Its chunks take no keys, which would shift those of later tasks.

**Test.** `test_under_a_seed_the_chunks_of_an_executor_do_not_matter` in `tests/brian/test_options.py`.
