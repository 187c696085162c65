# A SONATA table that was cut short gave defaults

**How it showed.** A table of types that ended within its last row, or in zero bytes as after a crash, loaded without a word. That type then had the default parameters, or a delay of 1 ms.

**Found by.** Cutting and zeroing each file of a small circuit at many lengths.

**Cause.** Pandas fills a short row with missing values, and ends a field at a zero byte.

**Fix.** Zero bytes are refused, and so is a last row that lacks both fields and the end of its line. A table that is cut between two rows or within its last field is a valid table, so that cannot be seen.

**Test.** Two cases of `test_a_table_of_types_that_has_two_meanings_is_refused` in `tests/package/test_sonata_files.py`.

**Cost.** A short last row that is meant needs the end of its line.
