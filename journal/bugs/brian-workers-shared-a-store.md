# The workers of a Brian script all took `segment000`

**How it showed.** The second worker of a pool got "the store holds a different run" in a new folder.

**Found by.** An ordinary study by someone who had not written the device.

**Cause.** Each process had its own copy of the count of segments.

**Fix.** A worker's store is named after its model and its noise. See [the decision](../brian-state.md).

**Test.** `test_a_seeded_task_finds_its_store_in_any_worker` and `test_workers_with_one_model_and_other_input_may_change_places` in `tests/brian/test_options.py`.

**Cost.** With `out`, a worker launches its ranks again for each `run`.
