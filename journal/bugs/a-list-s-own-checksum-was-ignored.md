# A list's own checksums were ignored

**How it showed.** One flipped bit in a Parquet file with page checksums turned a weight of 7.25 into 1856, and the list was accepted.

**Found by.** An independent search of the clients and connectors at dba2d284.

**Cause.** The Parquet library was built without its feature `crc`. Ranvier's own digests protect a list only from the moment that it enters a model.

**Fix.** The feature is on.

**Test.** `test_a_list_that_fails_its_own_checksum_is_refused`.

**Cost.** A CRC of each page that has one.
