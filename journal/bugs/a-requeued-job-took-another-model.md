# A requeued job took another model from its own store

**How it showed.** After a requeue, `run Q --out Q --overwrite --scale 2` scaled twice if its `--note` held the date, and only once if a loop gave it three times. `rv.run("Q", "Q", overwrite=True)` took the first model of a
`Simulation` for its latest. And a start that was stopped while it removed the run left the next one the model of a later stage.

**Found by.** A tester of the operator's tools.

**Cause.** A launch was known by the text of its command, and its model was worked out again from the run that it had made.

**Fix.** [The job's note](a-requeued-job-replaced-a-newer-run.md) keeps the model that each overwriting took from the store, with the options that decide its results. The first launch that overwrites there in a later start takes the one with
its own options. Any further launch takes what this start has put into the store, and so does the first if this start has made the run. If several models have those options, or none has and the store's own differs from
those in the note, the launch is refused before it deletes anything.

**Test.** `each_launch_of_a_requeued_job_takes_the_model_that_it_took_from_its_store_before` and the four after it in `requeueing.rs`, and `test_a_store_that_is_its_own_model_gives_its_latest_after_a_requeue`.

**Cost.** The note of such a job holds those models. A job is refused if it is requeued in a second such step with the same options, or skips to one that it had not begun. Where the note is lost, the text of a typed command still decides.

**Tried in vain.** Knowing a launch by its number within the start. A tester of that fix found that a script which skips finished steps then got the first step's model for its second, and deleted that step's run.
A second step also took the noted model although its first had just run an edited file.

**Still open.** Two steps with the same options, if the job is requeued just between them and then skips the first. It gives the same words to the same store as a job that repeats its one step, which has to resume.
`tests/known_issues/test_requeueing.py` shows it. No fix is possible: the two scripts have given the same launches and left the same store and note, and Ranvier sees nothing else of them.
A refusal would hit every job that is requeued while it analyses the run of its one step.
A second tester found that in a loop of pilots from a file and large runs from the store, a large run got an earlier pilot's model or was refused. A model from a file now ends the use of the earlier ones
(`in_a_loop_of_pilots_and_large_runs_each_large_one_has_the_model_of_its_pilot`). The refusals that remain are in the known issues.
A third found that this failed after a second requeue, since each start judged anew how the script begins. A script now counts as one that begins with its own model only if every start has.

A fourth, of the operator's tools, found the other side of that rule: a script with a pilot that it skips, a large run, and a third step from a file gave the large run the third step's model. If that step was cut off, the script cannot be past it, so the launch is now refused
(`a_step_does_not_take_the_model_of_the_next_in_which_its_job_was_requeued`). If it had ended, the store and the note are those of the loop of pilots, which means the opposite, and no rule can serve both. `nor_that_of_one_which_had_ended` is expected to fail.
The same tester stopped a step from a file just as it had emptied the store, and an earlier step then found no model there at any later start. It now puts back the one in the note (`or_as_a_step_from_a_file_had_emptied_the_store`).

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
