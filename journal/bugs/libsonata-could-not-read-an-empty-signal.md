# libsonata could not read the export of a signal without bins

**How it showed.** If a range of time held no whole bin, the export succeeded, and libsonata's `get` failed with "tstart is after the end of the range".

**Found by.** Reading the exports of 27 kinds of run with Neo and libsonata.

**Cause.** libsonata has no report without frames. Four ways to spell its times all failed.

**Fix.** Such an export is refused. Parquet and NWB still take it.

**Test.** `test_no_sonata_report_is_written_without_a_frame` in `tests/package/test_signal_files.py`.

**Cost.** None.
