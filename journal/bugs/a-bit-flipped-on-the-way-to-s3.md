# One bit that flipped on the way to or from S3 ended a run

**How it showed.** A write with a flipped bit ended the run with `XAmzContentSHA256Mismatch`. A read with one ended a run or a follower, or had `verify` call a sound store damaged.

**Found by.** A tester of the core.

**Cause.** Each status 400 that was not known counted as final, and a checksum that failed was put down to the store at once.

**Fix.** A write whose body was damaged is tried again. A part, a record and the headers that `verify` compares are read a second time before they count as damaged.

**Test.** `a_bit_that_flips_on_its_way_to_a_reader_is_no_damage` in `damage.rs`, and a row in the table of errors in `backend/s3/tests.rs`.

**Cost.** What is really damaged is read twice.

**Tried in vain.** Nothing. Listings have no checksum, and the record that a writer finds in the place of its own is read only once. Damage there can still end a command.
