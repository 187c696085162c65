# A mirror kept a change that had been abandoned

**How it showed.** A run on S3 was changed and mirrored, restored from a backup, changed in another way, and mirrored again by `aws s3 sync --delete`. `verify` called the mirror sound, and it resumed with the first change's model.

**Found by.** A tester of [the fix for mixed branches](a-mirror-mixed-two-branches.md).

**Cause.** That tool skips a download of the same size, which the two records of the change had. An epoch named its change only by number, so the log obeyed every rule.

**Fix.** An epoch repeats the fingerprint of its change. So does each commit, since the epoch's record can be skipped as well. The rules of the log, its checkpoints and the search for an earlier model compare them.

**Test.** `a_mirror_that_has_kept_an_abandoned_change_is_refused`.

**Cost.** Some 55 bytes in each epoch and commit after a change. Earlier releases pass over the field, so the format keeps its version.

**Tried in vain.** Nothing.

**What is left.** The records of earlier releases have no fingerprint, and nothing else in them shows their model. `an_epoch_of_an_earlier_release_does_not_follow_another_change` is expected to fail.
No fix is possible: those files are written, and the mirror differs from a sound store of the abandoned change only in spikes that it would take a simulation to tell from its own. Refusing every change without a fingerprint would refuse all old stores that have one.

**Looked at again, on paper.** Each record names its writer, and a change is mostly followed by an epoch of the same one. But not on several machines, or after a kill between the two, so that would refuse sound stores.
