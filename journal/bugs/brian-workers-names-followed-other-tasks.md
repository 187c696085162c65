# A seeded Brian task did not resume in a worker that kept objects of other tasks

**How it showed.** Each task left its group in a global list. With another share-out, a rerun computed 11 of 12 tasks anew. The answers were right.

**Found by.** A further independent test of the Brian device.

**Cause.** A worker's store is named by a digest of the model, whose names were numbered among all objects in use.

**Fix.** In a worker, the names in the model are numbered within the network. The order of the objects still follows all that are in use, since Brian's does.

**Test.** `test_a_seeded_task_resumes_in_a_worker_that_keeps_objects_of_other_tasks` in `tests/brian/test_reruns.py`.

**Cost.** One more collection of garbage for each network in a worker with `out`.
