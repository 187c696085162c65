# A stop advised a command that was refused

**How it showed.** A stopped `run B --out B --overwrite --scale 2` said that the same command without `--overwrite` resumes. That scaled the new model again, and was refused.

**Found by.** A tester of the operator's tools.

**Cause.** The advice did not consider that the model may come from the very store that was replaced.

**Fix.** It then also names `--set` and `--scale`.

**Test.** `a_stopped_run_that_has_replaced_its_own_model_says_how_it_resumes` in `crates/cli/tests/processes/overwriting.rs`.

**Cost.** None.

**Found later.** A tester of that fix stopped the launch before the new run existed. Without `--scale` the command then ran the old model. So the advice now leaves the two out only if the command with them is refused.
