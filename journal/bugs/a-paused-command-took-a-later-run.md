# A command that was paused before it looked took a later run

**How it showed.** A launch with `--overwrite` or a removal that was paused at its start retired or deleted a run which had begun meanwhile. The campaign avoided the case.

**Found by.** An audit of the known bugs.

**Cause.** A command learns which run it means only by its first look at the store.

**Fix.** Before it replaces or deletes, a command compares two spans of time: its own age by the monotonic clock, and the age of the current run by the store's clock. If the run is surely the younger, it refuses.
No two clocks have to agree, and a wrong one can only cause or miss a refusal.

**Test.** `pausing::a_command_that_is_paused_before_it_looks_spares_a_run_that_has_begun_since`.

**Cost.** A replacement or a removal reads the whole run log. Of two different launches that are given together, the slower may now be refused where it retired the other.

**Three more cases,** which that fix had left, are decided beside it in `epoch/src/command.rs`.

- On one host no date is needed. The kernel tells to 10 ms whether the run's first leader began after the command was given. The command's own start would be wrong there, since a shell hands its process to its last command.
- Where clients date their own files, the dates were not used at all. They now count, with the 2 s of doubt that S3 has. A wrong clock costs only a refusal, and only if its error matches the run's age.
- A requeued job gives its commands anew. But the store has recorded each launch's job. If one of this job's runs is retired, and another has begun the current one later, the job leaves that.
  Unlike [the earlier guesses](../a-launch-names-its-inputs.md), this needs no note outside the store and never chooses a run. It only refuses. A launch that the job makes without Slurm's variables, as by `ssh`, counts as another's.

The tests are the one above and `tests/operating/test_later_runs.py`. It costs one more reading of the run's log.

**What is left.** A run that another host begins within 2 s of the command, or 50 ms on a file server with one clock: nothing orders two such commands. Refusing in doubt would refuse every script that replaces its last run at once.
And a requeued job that had not come to a store before knows nothing of it, so it replaces what is there as a first start would.

The campaign now pauses a launch at its start in each turn of the scenario `restore`, and wakes it in the next.

**Found later,** by the author, with a tester's search of pauses. A run that began within the command's own tick was still taken, so there the wall clock now decides. And a removal that was paused at its start took a run
that had been extended or given a note meanwhile. It now asks the dates of those too: `a_removal_that_is_paused_before_it_looks_spares_a_run_that_has_been_used_since`.
