# A run that overwrote the store of its own model could lose that model

**How it showed.** `ranvier run store --out store --overwrite` was killed before it wrote its first record, and the same command then found no run.
Killed a moment earlier, it silently ran the model from before the run's last change.

**Found by.** The audit of e943d4d.

**Cause.** The removal deleted the only copy of the model before the new header held it.

**Fix.** The latest model and its seeds are first written to `.kept-model-ID.json` in the store. A store that is named as a model gives that copy if it
has no run, or only a shorter log of the same run. The same is done if the store gives only a list whose file is gone. The copy is deleted when the
new run finishes, and by any other removal. Its name has the identity of the run that it is from. With one name for all, a launch that ended late could delete the next one's.

**Test.** `a_run_that_replaces_the_run_of_its_own_model_finds_that_model_after_a_crash` in `overwriting.rs`, and
`a_list_that_only_the_overwritten_run_had_is_found_after_a_crash` in `lists.rs`. The shorter log, which only a store of format 1 or 2 can leave, has
no test.

**Cost.** One more write, and one more read whenever a store is named as a model or removed.

**Found later,** by a reader of the code. The kept model had no checksum, so a changed digit gave another seed or model. It has one now, and one without is still read: `a_kept_model_that_is_damaged_is_not_believed`.
