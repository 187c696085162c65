# A repair of a sound run waited for room

**How it showed.** In a full store, `verify --repair` of a sound run of an earlier release waited for ever.

**Found by.** An independent test of the operator's tools.

**Cause.** A repair adds the copies that a run lacks, and waited for room for them as it does for a part. Since the records of launches have copies, every older run lacks some.

**Fix.** A missing copy is no damage, so the repair warns and ends.

**Test.** `test_a_repair_of_a_sound_run_does_not_wait_for_room_for_copies`.
