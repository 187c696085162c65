# A requeued job meant another time of its parent than it got

**How it showed.** A script trained a network in stages, and forked from it with `--overwrite` after each. After a requeue it kept the fork of the first stage for all later ones.
Another script was given again from its top. Its sweep then replaced finished forks of the first stage by forks of the last, and a run that took its model from the trained store got the last stage's.

**Found by.** A tester of the operator's tools.

**Cause.** `--from` and a store as the model mean that run's present end. After a requeue that may be further than the script has come. `run` resumed any fork of that parent, and a sweep replaced any that was not of its end. Each is right for one of the two scripts.

**Fix.** When a launch of a requeued job finishes in a run that the job has worked on, it notes the end that it asked for. If that is the run's end, a fork that overwrites begins there.
If the run is further, a launch or a sweep that takes its state or its model is refused before it replaces a run of an earlier start. Otherwise a fork of an earlier state is replaced if this start has overwritten there already, or if the fork has finished and a later end is asked for.

**Test.** `a_requeued_job_forks_anew_from_a_parent_that_it_has_taken_further` and the two after it in `requeueing.rs`.

**Cost.** A requeued job reads the launches of its run once more at the end, and may write one more note. A script that is given again from its top is refused at such a step, and its remaining steps have to be submitted anew.

**Tried in vain.** Taking the state and the model of the noted time. A tester of that fix gave the first stage again and skipped the second, and finished runs of the second were replaced by those of the first
(`a_script_that_skips_only_its_later_stage_goes_on_with_what_it_has_made_of_that`). And on paper, refusing each fork of a parent that the job has taken further, which would stop scripts that were right.

**Found later,** by a tester of that fix. There was no note if the parent was older than the job and only extended later, or if a sweep had trained it. Finished forks were then replaced by those of the later time, in scripts that skip nothing.
Now each overwriting launch or sweep of a job notes, by its options, the state and the model that it takes from other runs. If it is given again after a requeue, would take others and would delete a run, it is refused,
unless this start has itself computed some of that parent or asked for its present end. It does not guess the earlier time, whose state is gone anyway.
The tests are `a_requeued_job_keeps_what_it_has_made_of_an_older_warm_up_that_it_has_taken_further_since` and, for what must go on, `but_it_forks_anew_once_its_script_has_come_to_the_later_stage`.
It costs one more note for each such place, and a few reads of the parent. And two jobs are refused that were right before: a loop that repeats one sweep of forks, is requeued between a training and that sweep and skips the training,
and a sweep whose parent somebody else has taken further while the job waited. Their stores and words are those of the script that lost its forks.

**Found last,** by a tester of the first refusal. It also stopped scripts that take only the model of a run that was merely extended. A model is now in doubt only if it was changed at or after the time that this start has asked for
(`but_it_goes_on_if_it_takes_only_the_model_of_a_run_that_was_merely_extended`). The test of that refusal forgave one on any line, and now names the lines. A script that skips its later training and then puts two forks into one store is still refused.
And a script that had deleted its probe made it again of the later time, since only a replacement was refused. The note now has each end of the origin from which a step began a run. If this start has asked for one of those,
and the origin has outgrown it, the step is refused even in an empty place (`nor_does_it_take_a_later_stage_for_a_probe_that_it_has_deleted`). That costs one more reading of the origin's log for each such step of a job.
A script that makes such a probe again but no longer looks at it is refused too, as is one that skips it and the later training, and then probes with the same words. Both were right before, and give the same commands as the one that was wrong.

**Still open.** A launch without `--overwrite` notes nothing, and notes are kept by place, so a deleted probe that is made again without it, or elsewhere, is of the later time (`not_even_without_overwrite`).
And a loop that is given again from its top resumes its last probe in its first round (`nor_if_the_probe_of_the_last_stage_is_still_there`). A refusal there, tried on paper, would stop loops that look only at new probes and end right. Both tests are expected to fail.
A script that skips the parent's launches leaves no note. If its forks all have one end, it gives the same words to the same stores as one that repeats its last fork, so that is kept, with a warning.
And a sweep in such a script takes the parent's present end, unless it has been given before. `nor_does_one_that_skips_the_training_keep_an_earlier_fork_with_the_same_end` is expected to fail.

**A tester of the note of origins** showed three scripts that it refused and that had ended right before. A fork that was killed in its first copy now replaces the older run that it had been about to replace
(`but_it_replaces_the_older_run_that_it_had_not_come_to_replace`). A warm-up that a sweep has made anew, and parents that are copied in turn to one path, are still refused. That is a known issue, and the lesser one, since nothing is lost.
Of 334 random requeued scripts, another tester saw 58 that e48eff1 got wrong become right or refused, 6 stay wrong, and 3 that had been right be refused.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
