# A part with a bad sector could not be repaired

**How it showed.** If reading a part gave `EIO`, `verify` and `verify --repair` ended with that error, and named no damage.

**Found by.** A tester of the operator's tools.

**Cause.** Every such error counted as an outage of the store.

**Fix.** `verify` reads that file once more. If it can be opened and reading it gives `EIO` again, it is damaged. Should that be an outage after all, a repair only costs time, since it is taken only with the committed digest.

**Test.** `a_part_with_a_bad_sector_is_damaged_and_can_be_repaired` in `crates/cli/tests/processes/bad_sectors.rs`.

**Cost.** None. A file that cannot even be opened still ends `verify` with the error, which names the file.

**Found later,** by the author of that fix. A bad sector in a record, a header, a checkpoint or the copy of a list still ended `verify`, and `EBADMSG` and `EUCLEAN` did not count. Now `verify` and `--repair` read any such object as
damaged, which the checksums then show. All but a later record can be mended, and that is named as one to restore. A first record that was damaged also failed every reader, though its copy was sound. The copy now stands in, and `--repair` makes the record anew.
The tests are the others in `bad_sectors.rs`, and `so_is_a_damaged_first_record_for_which_the_copy_stands_in_meanwhile`. A repair no longer waits if a file opens and twice gives such an error.
