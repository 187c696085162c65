# A late record of a removal hid a backup

**Found by** an independent search of the operator's tools.

**How it showed.** On S3 the first record of a `remove` arrived a second time, after that had ended and a backup was put back. Commands then said that there was no run.

**Cause.** The store was then just as if a removal had been killed after its record, and that record has to count: a launch must learn from it that its run is gone.

**Fix.** The two are made to differ. A removal first writes a ticket, an empty object with a random name, which its record names and which goes with the run. A record does not count if the header is there and the ticket is not.
That also holds for `--retired`. A removal that is refused before any header has gone deletes its ticket, so a protected header now leaves the run whole.

**Not taken.** The record's own copy as the ticket would cost no call. But it is written after the record, and a launch that looked in between would take the record back while the removal goes on.

**Test.** `evidence::nor_does_it_if_it_arrives_in_a_backup`.

**Cost.** One more synced write for a removal.

**What is left.** Both the ticket and the record would have to arrive a second time.
