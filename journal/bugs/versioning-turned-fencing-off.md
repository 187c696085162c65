# Versioning that was turned on under a live run turned fencing off

**How it showed.** An operator turned on a Ceph bucket's versioning. Later the leader was killed with a record on its way, which replaced one of its successor's. The log then broke its rules, and could not be read.

**Found by.** A tester of the core.

**Cause.** Ceph 16 ignores `If-None-Match` in such a bucket, and the store was tested only at a launch.

**Fix.** The answer to a creation tells whether the object has a version. At the first that does, the process tests the service again, and ends with the reason if it creates an object twice. A launch now names versioning too.

**Test.** `versioning_that_is_turned_on_under_a_writer_ends_it_at_its_next_creation` in `crates/store/tests/store/s3.rs`.

**Cost.** Three small requests once for each process, in a bucket with versions.

**What is left.** A record that was sent before the change and lands after it is not fenced. No client can prevent that: the store has stopped to be what the guarantees assume.
But the record's copy still has the right contents, and the next record names its checksum. So `verify --repair` takes a copy that the next record follows in place of a record that it does not. The test is `test_a_record_that_a_late_write_has_replaced_is_mended_from_its_copy`.
