# PyNN's data were cleared before they had been read or written

**How it showed.** `get_data(clear=True)` on an assembly of two views of one population lost the spikes of the second. `write_data(clear=True)` lost
everything if the file could not be written.

**Found by.** The audit of e943d4d.

**Cause.** PyNN clears member by member, although views share their population's recorder, and it clears before it writes.

**Fix.** Clearing comes last. It still clears the whole population, as PyNN defines it.

**Test.** `test_an_assembly_of_views_is_cleared_after_all_are_read` and `test_nothing_is_cleared_if_the_file_cannot_be_written` in
`tests/pynn/test_recording.py`.

**Cost.** None.
