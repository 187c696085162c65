# A request to S3 that arrived late deleted or replaced a newer note

**How it showed.** `note STORE ""` met a timeout, and `note STORE "figure 2"` followed. The first deletion then arrived, and `prune` no longer spared the run.

**Found by.** An independent search of the operator's tools.

**Cause.** All notes of a run had one key, which was written over and deleted.

**Fix.** A note has numbered versions, `provenance/ID-note-N`, which are only ever created. They have a checksum, and a damaged one still counts as a note. The three files of earlier releases are version 0.

**Test.** `test_requests_that_arrive_a_second_time_leave_a_newer_note`.

**Cost.** A note that was replaced stays in the store.

**Bugs of the fix.** A tester found that the last release did not see the new notes, so that its `prune` deleted a run of its own format. Such a run now also gets the old file. A note that was given again with the same
words wrote no version, and left that number to the late request.
