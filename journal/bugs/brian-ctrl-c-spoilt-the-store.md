# After Ctrl-C, the same Brian script was refused

**How it showed.** Ctrl-C stopped the first of two runs, as in Brian. The second was then stored as `segment001` from the wrong state.

**Found by.** An ordinary study by someone who had not written the device.

**Cause.** An interrupted script and a whole one counted the same names.

**Fix.** Segments after an interruption have its time in their names. A run without pauses is undone, and resumes if it is called again.

**Test.** `test_a_script_that_ctrl_c_has_stopped_can_be_run_again` and `test_a_run_that_ctrl_c_has_undone_resumes` in `tests/brian/test_state.py`.

**Cost.** None.
