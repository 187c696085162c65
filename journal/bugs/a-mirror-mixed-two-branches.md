# A mirror mixed two branches of a run

**How it showed.** A run was mirrored by a copy that deletes nothing, restored from a backup, changed in another way, and mirrored again. The mirror's log then began with the new branch and ended with the old.
`status` gave the old branch's spikes, and the command of the new one resumed from the old one's state.

**Found by.** A tester of the operator's tools.

**Cause.** A checkpoint was tied to its log only by its last record, and took the epoch and the change by their numbers. And a launch read the old records of a short log without holding them to the rules.

**Fix.** A checkpoint also has a checksum of the records that it names. A launch applies the records of a short log. A reader checks that the digests of the windows that it reads add up.

**Test.** `a_mirror_that_mixes_two_branches_of_a_run_is_refused` and `nor_is_an_old_seam_read_across_or_built_on`.

**Cost.** One more field in a checkpoint, which earlier builds pass over. No further call on the store.

**What is left.** If all that the last checkpoint names lies after the seam, or if an earlier build wrote it, only reading the whole log shows the seam. A read that does not cross it then gives one branch, and a launch on a log of over 128 records goes on.
`nor_is_anything_read_before_an_old_seam` is expected to fail. A checksum of each record's predecessor would not help, since it too fails only at the seam. One does help with [a change that a copy has skipped](a-mirror-kept-an-abandoned-change.md).

No fix is possible for that short of reading the whole log each time. A copy may have skipped any one record, and a reader that does not read that record gets the very bytes that a sound store would give it.
Reading all would take one call for each window of the run, for every `status`, every poll of a follower and every entry of a `list`, on all stores. `verify` does just that, so give it once after each mirroring.

A tester of the operator's tools found that the README's advice for `aws s3 sync` holds only for downloads, and it now says so.
