# A requeued job meant another time of its parent than it got

**How it showed.** A script trained a network in stages, and forked from it with `--overwrite` after each. After a requeue it kept the fork of the first stage for all later ones.
Another script was given again from its top. Its sweep then replaced finished forks of the first stage by forks of the last, and a run that took its model from the trained store got the last stage's.

**Found by.** A tester of the operator's tools.

**Cause.** `--from` and a store as the model mean that run's present end. After a requeue that may be further than the script has come. `run` resumed any fork of that parent, and a sweep replaced any that was not of its end. Each is right for one of the two scripts.

**Fix.** When a launch of a requeued job finishes in a run that the job has worked on, it notes the end that it asked for. While that run stays as it is, a launch or a sweep that overwrites takes its state and its model from that time.
If that state is needed and gone, it is refused. Without such a note, a fork of an earlier state is replaced if this start has overwritten there already, or if the fork has finished and a later end is asked for.

**Test.** `a_requeued_job_forks_anew_from_a_parent_that_it_has_taken_further` and the two after it in `requeueing.rs`.

**Cost.** A requeued job reads the launches of its run once more at the end, and may write one more note. A job whose first start had found its warm-up beyond the duration that the script asks for, and which then extends that, is refused after a requeue.

**Tried in vain.** On paper: refusing each fork of a parent that the job has taken further, which would stop scripts that were right.

**Still open.** A script that skips the parent's launches leaves no note. If its forks all have one end, it gives the same words to the same stores as one that repeats its last fork, so that is kept, with a warning.
And a sweep in such a script takes the parent's present end. `nor_does_one_that_skips_the_training_keep_an_earlier_fork_with_the_same_end` is expected to fail.
