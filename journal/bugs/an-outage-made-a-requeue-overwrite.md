# After a short outage of its store, a requeued job overwrote its own run

**How it showed.** S3 was away for 7 s as a job began. The run outlasted that, but had neither its `--note` nor the record of its launch. At its next start the job deleted all that it had committed.

**Found by.** A tester of the operator's tools.

**Cause.** The record was written once, with a few seconds of patience, and a job knew its own run by nothing else.

**Fix.** The writing waits for the store for as long as the launch lasts. And [the job's note](a-requeued-job-replaced-a-newer-run.md) lets it resume a run without any record.

**Test.** `the_record_of_a_launch_is_written_again_after_an_error` and `a_requeued_job_resumes_its_run_although_that_lacks_the_record_of_its_launch` in `requeueing.rs`.

**Cost.** A launch that ends while its record still cannot be written waits out the 10 s that it has for that.

**Tried in vain.** Nothing.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
