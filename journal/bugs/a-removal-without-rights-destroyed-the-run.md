# A removal without the right to delete all of a run destroyed it

**How it showed.** In a store that was protected by `chmod a-w`, was a colleague's with the sticky bit, or had been extended by root, `--overwrite` failed with "Permission denied" and left neither run.
`prune` said that it kept such a run.

**Found by.** A tester of the operator's tools.

**Cause.** The headers go first, and the first file that could not be deleted then ended the removal.

**Fix.** Before it changes anything, a removal asks for the right to write each folder that it will delete from, and under a sticky bit looks at the files' owners. `prune` says "keeping" only if a run is still there.

**Test.** `a_run_stays_whole_if_not_all_of_it_may_be_deleted`.

**Cost.** Two calls for each folder, and one for each file under another user's sticky bit.

**Tried in vain.** Nothing.

**Found later,** by a tester of this fix. Root was exempt from the sticky bit even in a container, where it has no power over users whom that does not know. And the top of the store was only checked if it held a secret, which a copy may lack.
Both are checked now: `so_it_does_for_the_root_of_a_container` and `so_does_a_protected_copy_that_has_no_secret`. So `remove` also refuses such a copy until its top may be written.

**The rest of that.** An immutable file, or a policy on S3 that protects the parts and not the log, still ended a removal halfway. Now a directory asks `statx` for the attributes of each file and folder.
S3 has no call that asks, but judges a deletion before it looks for the object. So for each folder a removal first deletes a key that has never existed, and that begins and ends like a real one.
And if a deletion is refused all the same once the old run has gone, `--overwrite` warns and makes the new one.
The tests are `so_does_one_with_an_immutable_file_or_a_folder_that_only_takes_more`, `a_run_stays_whole_if_a_policy_protects_some_of_it` on Ceph, and `the_new_run_is_made_although_a_part_of_the_old_one_turns_out_to_be_protected`.
It costs one call for each file in a directory, and one for each folder on S3, where a bucket that keeps versions gets a delete marker for each.

**Found later,** by a tester of that fix. A policy on `provenance/*.json` went unnoticed if the run had a note, since only the last key of each folder was tried. Now one of each ending is, and one of each first word among the names without an ending.
The test on Ceph has that case. It costs a few more calls.

**A file server's own protection** needs no deletion to show, since renaming a file takes the same right. So once its record is written, a removal renames each file but the headers away and back, and takes the record back if that is refused.
A kill meanwhile leaves only garbage. A second link to each file would also undo real deletions, but a protected file would keep that link for good.
The test is `a_run_stays_whole_if_its_file_server_protects_one_file`, with injected errors and no real server. It costs two renamings for each file, one after another.

**A protected header** is the first thing that a removal meets, so it can still [take its record back](a-late-record-hid-a-backup.md). The same test has that.

**Built and not kept:** deleting a second link under each file's own name, to find a rule that allows renaming. It found the injected one. But it doubles the time in which a kill leaves a whole run hidden, and two tests of killed removals
then failed. And where the protection goes with the file, the second link stays for good.

**Still open.** A policy on S3 that names single objects, a protection that allows renaming, or that of only one of several headers still ends a removal halfway. Only the deletion itself tells of those, and it cannot be undone without a copy of all that went before it.
A deletion with a false `If-Match` would ask about the very key, but a service that ignores the condition would carry it out. `tests/known_issues/test_believing.py` shows it.

A later tester showed that Ceph does not match `*-note` with a name that has one more hyphen. So a second key is tried, of the same shape as the real one.
