# After a crash, a run's own garbage kept it from committing

**How it showed.** On a disk with room for two and a half states, a run was killed while it saved. The same command then waited for room for ever, beside 59 MB of parts that no record could name.

**Found by.** A tester of the protocol.

**Cause.** Garbage was collected only after a commit, and the commit needed the room. A collection that failed for the moment was not tried again before the next commit either.

**Fix.** A leader also collects when it has begun an epoch from the last commit, whose record already proves those parts dead. It looks at the ended epochs once more after the next commit, for what a slow machine has added.
A collection that fails is tried again.

**Test.** `the_parts_of_an_epoch_that_was_lost_make_room_for_the_next_even_if_deleting_fails_at_first`.

**Cost.** About ten more listings for each launch on an older run, and for each recovery, beside the build. A disk that has no room even for the epoch's record still needs some made by hand.
