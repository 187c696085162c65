# One flipped bit in a header or a record needed a backup

**How it showed.** `verify --repair` failed at the damaged record, and nothing could read the run.

**Found by.** An audit of the known bugs, and shown by an independent search of the operator's tools.

**Cause.** Records cannot be computed again, and had no copy.

**Fix.** A CRC-32 tells which single bit has flipped, in anything below 512 MiB. The repair turns it back, and takes the result only if it is JSON and has the checksum. That also works for all stores that exist already.

**Test.** `seal::tests::any_one_bit_is_corrected_and_no_two_are`, and the first two tests in `mending.rs`.

**Cost.** A repair reads the log twice more.

**Limit.** Wider damage to a record of n bits passes for one flipped bit with a chance of n in 2³², if it leaves valid JSON.
