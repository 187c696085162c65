# A request that was on its way damaged a backup on S3

**How it showed.** A launch was paused between the check of its landmark and its request, and a backup was put back. A deletion then took the copy's last state, and a part of a later epoch made its log look cut short.

**Found by.** The author of [the earlier fix](a-paused-launch-damaged-a-backup.md).

**Cause.** S3 has no condition that is about another object, so the check and the request are two steps.

**Fix.** On Ceph a deletion reads the date of its object, then checks the landmark, and then sends that date in `x-amz-delete-if-unmodified-since`. What is put back after the check is newer, and stays.
On any service, a new part or record bears a mark of its writer, and the landmark is checked after the write too. If it is gone, the writer deletes the object again, provided that this has its mark.

**Test.** `s3::so_does_a_request_that_was_on_its_way`, which holds up each kind of request before a real Ceph.

**Cost.** On S3 one more small read after each part and each record, so a commit takes two round trips longer. On Ceph also one before each deletion.

**Found later,** by a tester of this fix. A real launch ended at the first call that missed the landmark, and dropped the call that would have taken its write back, in 14 of 14 trials. A handle now remembers its
writes until it has seen the landmark after them, and whichever call misses that takes them all back. The test has a case whose call is dropped.
In 14 more trials, 13 backups stayed sound. In one, a part that left after the launch had woken was left behind. But for another tester, behind a slower proxy and with some 20 parts under way, 13 of 16 backups were still refused, while
records were taken back in 7 of 7. Calls that passed their first check before the pause send their parts after the others have been taken back.

So once a call has missed the landmark, no further write begins. That call waits for those under way, and takes all back once, while the others wait for it. A write whose call was given up may still be on its way,
so one that is not found is looked for again after 2 s. A launch that ends for another reason, as when it finds the place empty, looks for its landmark last of all if it has unconfirmed writes.
The tests are `no_part_stays_in_a_backup_however_many_were_on_their_way` and `nor_does_one_whose_call_was_dropped_as_its_launch_ended`, in `backend/s3/copies/tests.rs`. With that tester's proxy, 20 of 20 backups now stayed sound, against 1 of 8 before.
It costs a launch that fails with writes under way one more read, for which it waits up to 20 s.

**Tried in vain.** Our Ceph deletes in spite of `If-Match`, `If-Unmodified-Since` and `x-amz-if-match-last-modified-time`. Amazon documents the last for directory buckets only, and the first is no help, since the copy has the same bytes.
Stray parts could simply be allowed. But they look just like those of a log that has lost its end, and a launch would then drop committed windows and changes of the model without a word.
A signature that expires would only shorten the time in which a backup can be hit.

**What is left.** The deletion on other services, and in a directory whose files are replaced one by one: `a_deletion_that_is_on_its_way_spares_a_backup_that_is_put_back` is expected to fail.
No request can spare the backup there. The service sees the same request for the same key with the same bytes as when the deletion is right, and only the date differs. Keeping a copy to put back would double the traffic of every commit,
and still fail if the process has ended. What is lost is a state, which `verify --repair` computes again.
A write is not taken back if its process ends before it arrives, if it has over 64 MiB, or if it repeats one whose answer was lost and so replaces an object. Ceph compares whole seconds, so an object that is put back in the second in which it was first written is not spared.
