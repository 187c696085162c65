# A requeued job took another model from its own store

**How it showed.** After a requeue, `run Q --out Q --overwrite --scale 2` scaled twice if its `--note` held the date, and only once if a loop gave it three times. `rv.run("Q", "Q", overwrite=True)` took the first model of a
`Simulation` for its latest. And a start that was stopped while it removed the run left the next one the model of a later stage.

**Found by.** A tester of the operator's tools.

**Cause.** A launch was known by the text of its command, and its model was worked out again from the run that it had made.

**Fix.** [The job's note](a-requeued-job-replaced-a-newer-run.md) keeps the model that each overwriting took from the store, by its number within the start. The launch with that number in a later start takes the same.

**Test.** `each_launch_of_a_requeued_job_takes_the_model_that_it_took_from_its_store_before` and the two after it in `requeueing.rs`, and `test_a_store_that_is_its_own_model_gives_its_latest_after_a_requeue`.

**Cost.** The note of such a job holds those models. Each start has to overwrite in the same order. Where the note is lost, the text of a typed command still decides.

**Tried in vain.** Nothing.
