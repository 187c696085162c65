# A PyNN script could not go on after Ctrl-C in the run that began to record its background

**How it showed.** One-to-one Poisson sources were recorded from a later `run()` on, and that call was interrupted while it simulated the time so far again. The next `run()` was refused.

**Found by.** A tester of the Python package, by reading the code.

**Cause.** `Segment.allow_for` noted the sources as added before it had a run with room for them.

**Fix.** It notes both together, afterwards.

**Test.** `test_a_run_that_begins_to_record_them_can_be_interrupted` in `tests/pynn/test_background.py`.

**Cost.** None.
