# Replacing a run could lose it

**How it showed.** An `--overwrite` that was given by mistake, by a requeued job, or where a policy on S3 protected single objects, deleted the old run wholly or in part. A backup that was unpacked over another run was refused,
and a mirror could go on showing a run that had been replaced.

**Found by.** The searches that followed each earlier fix of this kind. They were the known issues of format 3.

**Cause.** Replacing a run also removed it, and nothing durable said which run a place held.

**Fix.** [A run log](../runs-side-by-side.md). Replacing only retires, and a deletion is a record before anything is deleted.

**Test.** `crates/store/tests/store/runs.rs`, `crates/cli/tests/processes/retiring.rs`, and `a_run_that_is_copied_over_another_retires_it`.

**Cost.** The room of two retired runs, and a few kilobytes for each older one. Each poll of a machine is one small read more.
