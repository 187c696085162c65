# A MinIO bucket over its quota ended the run

**How it showed.** The run exited with "rejects a request", where it waits on Ceph.

**Found by.** An independent search against outside specifications.

**Cause.** MinIO gives its own code, with the status 400.

**Fix.** That code counts as a full store. It was tried on a mock only.

**Test.** `test_a_run_waits_for_a_bucket_that_is_over_its_quota`.
