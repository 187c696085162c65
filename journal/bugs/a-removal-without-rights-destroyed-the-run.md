# A removal without the right to delete all of a run destroyed it

**How it showed.** In a store that was protected by `chmod a-w`, was a colleague's with the sticky bit, or had been extended by root, `--overwrite` failed with "Permission denied" and left neither run.
`prune` said that it kept such a run.

**Found by.** A tester of the operator's tools.

**Cause.** The headers go first, and the first file that could not be deleted then ended the removal.

**Fix.** Before it changes anything, a removal asks for the right to write each folder that it will delete from, and under a sticky bit looks at the files' owners. `prune` says "keeping" only if a run is still there.

**Test.** `a_run_stays_whole_if_not_all_of_it_may_be_deleted`.

**Cost.** Two calls for each folder, and one for each file under another user's sticky bit.

**Tried in vain.** Nothing. S3 has no way to ask, so a policy that allows deleting the log and not the parts still ends a removal halfway. So does a single file that is immutable.

**Found later,** by a tester of this fix. Root was exempt from the sticky bit even in a container, where it has no power over users whom that does not know. And the top of the store was only checked if it held a secret, which a copy may lack.
Both are checked now: `so_it_does_for_the_root_of_a_container` and `so_does_a_protected_copy_that_has_no_secret`. So `remove` also refuses such a copy until its top may be written.
