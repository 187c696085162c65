# A paused process damaged a backup again

**How it showed.** A `remove` was paused, and a backup was put in the place of its store. It woke, and deleted records and parts of the backup. A launch or a repair could likewise add or delete parts.

**Found by.** An audit of the known bugs, and shown by an independent search of the operator's tools.

**Cause.** Format 4 had given up [the guard against that](a-paused-launch-damaged-a-backup.md) with its tests, to save calls on S3.

**Fix.** The `Landmark` is back, with [the taking back of late writes](a-late-request-damaged-a-backup.md). The store now sets it from the log that it has read, since the links between records already hold that to one history.
A removal has one too: its own record in the run log. In a directory a deletion opens its folder first and looks for the landmark afterwards, so no pause lets it reach into a place that was emptied and filled again.

**Test.** `backups.rs` and `late_requests.rs` in the store's tests, the latter on Ceph, and `pausing.rs` with real processes.

**Cost.** On S3 two small reads for each part and record, and one for each deletion, or two on Ceph. In a directory, two reads of 18 bytes for each write and one for each deletion. The time was not measured.

**What is left.** On S3 other than Ceph, a deletion that is already on its way. A backup that is unpacked over a removal which is at work, without emptying the place, loses what comes before its header and up to 32 files more.
A removal that is paused before its record, and whose directory stays, takes the backup for the run that it was asked to delete.
