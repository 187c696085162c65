# A part with a bad sector could not be repaired

**How it showed.** If reading a part gave `EIO`, `verify` and `verify --repair` ended with that error, and named no damage.

**Found by.** A tester of the operator's tools.

**Cause.** Every such error counted as an outage of the store.

**Fix.** `verify` reads that file once more. If it can be opened and reading it gives `EIO` again, it is damaged. Should that be an outage after all, a repair only costs time, since it is taken only with the committed digest.

**Test.** `a_part_with_a_bad_sector_is_damaged_and_can_be_repaired` in `crates/cli/tests/processes/bad_sectors.rs`.

**Cost.** None. A file that cannot even be opened, a record of the log and the copy of a connection list still end `verify` with the error, which names the file.
