# A mirror mixed two branches of a run

**How it showed.** A run was mirrored by a copy that deletes nothing, restored from a backup, changed in another way, and mirrored again. The mirror's log then began with the new branch and ended with the old.
`status` gave the old branch's spikes, and the command of the new one resumed from the old one's state.

**Found by.** A tester of the operator's tools.

**Cause.** A checkpoint was tied to its log only by its last record, and took the epoch and the change by their numbers. And a launch read the old records of a short log without holding them to the rules.

**Fix.** A checkpoint also has a checksum of the records that it names. A launch applies the records of a short log. A reader checks that the digests of the windows that it reads add up.

**Test.** `a_mirror_that_mixes_two_branches_of_a_run_is_refused` and `nor_is_an_old_seam_read_across_or_built_on`.

**Cost.** One more field in a checkpoint, which earlier builds pass over. No further call on the store.

**What was left.** A read that did not cross an old seam gave one branch or the other. We thought that only reading the whole log could show that. But a read need not see the seam: it only has to
refuse the records of the other branch, which [format 4 does](../one-history.md). That has replaced the checkpoint's second checksum.
