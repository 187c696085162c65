# One damaged answer from S3 deleted a committed record

**How it showed.** A leader was paused as it wrote a commit, and another machine built on that record. The leader woke, one bit flipped in its next read of 32 bytes, and it deleted the record. The log had a hole for good.

**Found by.** A tester of the core.

**Cause.** A write is [taken back](a-late-request-damaged-a-backup.md) if the landmark has changed afterwards. One read decided that, and the first bytes of a record have no checksum of their own.

**Fix.** A landmark counts as lost only if two more reads agree on that. The landmark itself is also taken only from two reads that agree.

**Test.** `an_answer_that_is_damaged_on_its_way_does_not_pass_for_a_backup` in `backend/s3/copies/tests.rs`.

**Cost.** On S3, one more small read whenever a launch reads new records of others, side by side with the first.

**Tried in vain.** Nothing. A gateway that gives the same wrong bytes three times is still believed.
