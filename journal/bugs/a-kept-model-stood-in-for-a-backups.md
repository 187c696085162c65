# A model that was kept for overwriting stood in for that of a backup

**How it showed.** `run Q --out Q --overwrite` was refused, since the run was live, but left its hidden copy of the model. After an older backup was copied into `Q`, that store gave the abandoned model to new runs, and could not be extended.

**Found by.** A tester of the operator's tools.

**Cause.** The model was kept before the run was checked for life, and was preferred to any shorter log. Only the removal of a run of format 1 or 2 can leave such a log.

**Fix.** A log of format 3 that can be read always counts. The check comes first.

**Test.** `a_model_that_was_kept_for_overwriting_does_not_stand_in_for_that_of_a_backup` in `overwriting.rs`.

**Cost.** Such a launch reads the heartbeats once more.

**Tried in vain.** Nothing.
