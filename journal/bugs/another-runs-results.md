# An edited script or sweep got the results of the old one

**How it showed.** A script ran 300 pA for 2 ms and then 0 pA. With its first stage taken out, it got the old voltages and a vague warning. A sweep
reported a store as its finished run after `--from` was dropped, the warm-up was extended or the run was changed, and under Slurm it said nothing. The
row of a run that had gone further covered all of it.

**Found by.** The audit of e943d4d.

**Cause.** Two functions decided whether a store held the right run. `Experiment::accept` compared only the model of the last step, and warned of
earlier ones and of a parent that was not named. The sweep had a stricter test of its own, but left the refusal to `ranvier run` and trusted its exit
code. So `sweep --overwrite` also deleted runs that a plain sweep called right.

**Fix.** `Experiment::recognise` is the only answer, and it refuses. It compares every model that holds between the start, or `--change-at`, and the
end. A parent must be named, and a sweep, or a script that ran it, also says at which time. A sweep asks it before it launches, each of its runs asks
before it overwrites, and the table asks again and takes its totals from the commit at the sweep's end. A store that is named as its own model is
taken with any past. A `ranvier run` whose parent has gone further or is deleted still resumes with a warning.
That was listed as a known issue for a while, but it is what R6 of [the promises](../promises-at-format-3.md) demands: a requeued fork must resume, whatever has become of its parent, and its command is that of a user who means the new end.
A script that has itself taken the parent further, and a sweep, do know which is meant, and are refused.

**Test.** `test_a_first_stage_is_refused_if_the_store_had_another_model_during_it` and `test_a_branch_is_refused_once_the_script_takes_it_from_a_later_stage` in
`test_changes.py`. In `crates/cli/tests/processes`: `a_fork_is_not_taken_for_a_run_from_time_0`,
`the_same_commands_resume_a_changed_run_and_others_are_refused`, `a_run_with_another_past_is_refused_or_overwritten_and_never_reported` and
`a_row_ends_with_the_sweep_however_far_its_run_has_gone`.

**Cost.** A fork now needs `--from` to resume, and a changed run `--change-at`, unless the store is the model. Five older tests relied on the warning,
and now give the option or expect the refusal. A sweep with a shorter duration than a run has reached fails that row unless a window ended there.

**Found later.** Of generated series of edited scripts, some still got an old fork: `start_from="warm"`, after the script had come to run its warm-up for
another time. And a script that swept from a stage and then went on could not be run again, even unedited. Python now remembers how far the process has
itself taken each run (`_parents.py`), and passes that time on, also to a sweep. A fork that the same process has launched before goes on after its parent
was extended, [if that is given as a `Run`](a-notebook-got-its-old-fork.md). `tests/package/test_parents.py` shows these. A script that has another process extend its warm-up before the
fork is refused when it is run again, unless it gives `rv.open("warm")`.

What a script had asked of a run was then held against a saved copy of it too, which has the same identity. So a fork from the copy was refused, for lack of a state that only the original had reached.
That time is now forgotten when a store holds less (`test_a_copy_of_a_run_is_forked_at_its_own_time`).

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
