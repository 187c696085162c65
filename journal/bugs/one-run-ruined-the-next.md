# A process of one run could ruin the next run in the same place

**How it showed.** A machine that was paused woke after `--overwrite`, and the new, finished run became unreadable. If both logs were equally long, a store of seed 2 held the spikes
of seed 1, and `verify` passed. The same came of `mv` on a live store, of `verify --repair` beside an overwrite, and of a removal's DELETE that landed late on S3. A reader behind
a slow pipe printed half of one run and half of the next, with exit code 0. A follower did the same, or waited for ever.

**Found by.** The audit of e943d4d.

**Cause.** Records, parts and all else had the same names in every run. No check before a write can mend that, since a process can pause between the two.

**Fix.** Format 3. A run has a random identity, which is in its header and begins the name of each of its objects. A `LogSummary` carries it, and the calls that take no log take the
identity, so no call on the store can be made without naming its run. A writer looks after each record whether its run is still there, and a reader whenever it looks for news or misses a file. Otherwise
it ends with `RunGone`. `prune` removes only the run that it chose.

One name has to be shared, `log/0000000000.json`, because launches that start together agree on a run by creating it. So nothing rests on it afterwards: the run copies it to `headers/`, under its own name, and
exists for as long as that copy does. A removal deletes the copy before all data, so one that is cut short leaves the whole run or none. What has an identity and no header is a leftover. It is ignored, and
the next run deletes it. A lost `log/` is still told from that, since the copy lies outside it.

**Test.** `crates/store/tests/store/replacing.rs` pauses a launch, a leader, a repair, a removal and a reader before each of their calls in turn, while the run is overwritten, removed or wiped. That is done in formats 2 and 3 on a
directory, and for an overwrite on Ceph. `so_do_schedules_that_replace_a_run_whose_processes_go_on` plays 2,000 schedules of faults beside the machines and the late deletions of an earlier run, and
`names_without_the_identity_of_their_run_are_caught` plants the old bug. `a_launch_whose_store_was_moved_away_ends_and_leaves_the_next_run_alone` has real processes.

Tests that spelt out the name of a record, such as `log/0000000005.json`, now allow for the identity in it.

**Cost.** Scripts that spell out a file's name must change. The folders are the same, and a sorted `log/*.json` still gives the log unless an earlier run has left a record. Each record costs one more read and one more
listing, in one more round trip, and each look for news one more small read. On S3 a run of 100 windows made 742 calls in place of 480, one of a single window 63 in place of 38, and `status` 24 in place of 19. With 50 ms a call,
that short run took 2.0 s in place of 1.6. The log grew by 3%, and the header is stored twice. A run that overwrites the store from which it reads its lists copies them, and keeps the old copies until `verify --repair`.
At first it also cost [the waiting for a directory that is away](a-directory-that-was-away-ended-a-run.md).

**Tried in vain.** At first a launch copied the header whenever a listing showed no copy. Paused between its two reads, it brought a removed run back without its log. It now reads the original again after the listing.
And in 5 of 2,000 schedules a late deletion took the header before it was copied, so that a follower was told of a run's end that had never begun. A follower now waits for the first epoch, and a launch begins again.
In 1 of 6,000 such a deletion let two machines of one launch each create a run. A launch that sees two headers now waits a timeout for one of the runs to begin, and joins that.
And in 1 of 8,000 a power cut brought a removed run back, since the removal had passed over a failed sync. It now fails, and the next one syncs again.

**What broke when it was attacked.** Real processes were paused at their calls, on a directory and on Ceph, while their run was replaced. In a second pass the new launch was paused too. That, and reading the code, showed these holes.
Their tests are in `replacing.rs`, but for the first, which is `forks::a_launch_does_not_make_a_removed_run_again_under_its_identity`.

- A launch whose run was removed just after its creation, and which then met a passing error, made it again under the same identity, without a fork's state. It now takes a new identity.
- A removal that had seen a header before its copy was made left that copy, and so a run without its lists and its first state. It now always deletes the copy.
- A fork that was paused before its header could find its state deleted as a leftover. It now copies again what is missing once it has its header, and so does any launch with its lists.
- If a late deletion had let two launches each create a run, the one that began late could hide the other, even if that had finished. A writer now gives up if it finds another run's record 1 beside its own, and a run with a record 2 ranks first.
- A removal that deleted a launch's probe made that launch say that the store cannot create only if absent. It now takes a second bad race among 16 more.
- An overwrite failed if another removal overtook it, and a late deletion could take [the model that the next run had kept](a-run-lost-its-own-model.md).

See also [a release of format 2 that overwrote such a run](an-older-release-removed-half-a-run.md), and [a backup that was put back](a-paused-launch-damaged-a-backup.md).

**What is left.** A launch or a removal that is paused before it has looked at the store acts as if it had been started late. No fix is possible for that, since the store cannot tell the two apart.
A launch that was paused beside a paused removal [could lose its copies](a-late-removal-took-a-runs-copies.md).
