# `prune` announced runs that it would keep

**How it showed.** Without `--delete`, `prune` listed a run whose machine had fallen silent among those to delete. With it, it kept that run, and exited with 1.

**Found by.** A tester of the operator's tools.

**Cause.** Only the removal itself asked whether a machine may return.

**Fix.** `prune` asks the same when it chooses the runs, and says that it keeps this one, as it does of a live run.

**Test.** `prune_does_not_announce_a_paused_run_that_it_would_keep` in `crates/cli/tests/processes/overwriting.rs`.

**Cost.** One more look at the heartbeats of each run. Keeping such a run no longer makes the exit code 1.
