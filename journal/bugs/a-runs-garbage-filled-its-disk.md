# After a crash, a run's own garbage kept it from committing

**How it showed.** On a disk with room for two and a half states, a run was killed while it saved. The same command then waited for room for ever, beside 59 MB of parts that no record could name.

**Found by.** A tester of the protocol.

**Cause.** Garbage was collected only after a commit, and the commit needed the room. A collection that failed for the moment was not tried again before the next commit either.

**Fix.** A leader also collects when it has begun an epoch from the last commit, whose record already proves those parts dead. It looks at the ended epochs once more after the next commit, for what a slow machine has added.
A collection that fails is tried again.

**Test.** `the_parts_of_an_epoch_that_was_lost_make_room_for_the_next_even_if_deleting_fails_at_first`.

**Cost.** About ten more listings for each launch on an older run, and for each recovery, beside the build.

**On a disk with no room even for the record** the run still waited. A launch or a record that finds the store full now first deletes what needs no record: old state, and unfinished writes of state. And in a directory, the leader keeps a reserve that goes then too.
It is a sixteenth of the state, at most 1 MiB, and is not kept for a state below 1 MiB. The tests are `they_do_so_even_on_a_disk_with_no_room_for_the_record_of_the_next` and `a_run_without_a_reserve_deletes_unfinished_writes_to_make_room`.

That costs the reserve's room until the run has finished, one write, and a look every 32 s. Before the first commit there is no reserve, and nothing to lose by `--overwrite`. Whoever else fills the disk can take the room first.

**Tried in vain.** On paper: deleting whole parts of the last epoch before the record. Its leader may only be paused, with their commit in hand, and nothing but a record keeps that out.
