# Readers stopped short while records were put back

**How it showed.** A log lacked its last 50 records, and had their copies. Beside a repair, a reader's committed time went 120, 10, 120, 40 ms. Of three machines that resumed such a run, two were refused, since they saw the model before its change.

**Found by.** An independent test of the operator's tools.

**Cause.** A reader went on with a copy only if its record was missing. A record that had just been put back ended the reading, like the newest commit of a live run.

**Fix.** The reader takes that record and goes on. So that it does not follow a live run for ever, it first finds a number without a copy, by doubling the distance, and follows new records only up to there. A listing would pass over all copies in a directory.

**Test.** `test_readers_get_to_the_end_while_records_are_put_back` puts each record back just when the reader has fetched its copy.
