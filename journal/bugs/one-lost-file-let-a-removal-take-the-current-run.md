# One lost file let `remove --retired` take the current run

**Found by** an independent test of the fixes of removals, and an independent search of the operator's tools.

**How it showed.** A backup was put back where its run had been removed, and then lost its header or its second record. Or a late record of that removal hid it.
Or a store of dba2d284 lost the record of its last `restore`. `remove --retired` then deleted the run that the user had been working with.

**Cause.** A run that had come back was revived only in memory, so the run log went on calling it deleted. And a run log without copies was taken for whole, although nothing showed that.

**Fix.** The gate wants evidence for the current run, in `runs/evidence.rs`.

- Where no run is current, `--retired` takes nothing of a deleted run.
- A launch that adds to a run, and a repair, record that it is back. Before that, the copy of its header shows it, since a removal deletes that copy first.
- A record that chooses a run says `confirmed`. dba2d284 drops that key. Without it, the date of the folder `run-log` must show that no file has left it, or the user confirms the run with `restore`. A repair alone does not confirm it.
- A launch copies the last record of either log and the header, if they have no copy. A repair copies those of retired runs too, waits for a full disk, and fails if it cannot.

**What failed.** Refusing every run log without copies would have broken `remove --retired` for all stores of dba2d284. Taking a copy for evidence would have let a repair after the loss vouch for it.

**What stays.** Without the record of its last `restore`, a store of dba2d284 has the very bytes that it had before. Readers then show the earlier run. The folder's date is too weak to refuse a read by: a launch that lost a race moves it too.

**Test.** `crates/cli/tests/processes/evidence.rs`.

**Cost.** On S3, and in some copies, a store of dba2d284 needs one `restore` before `remove --retired`. A launch makes about twenty more small reads.

**Found later,** by an independent test of this fix. `cp -r` gives a folder and its files one date, which passed for evidence. Dates now count only if a header's is no later than the last commit of its run.
