# After Ctrl-C at the very start or end of a Brian run, it began anew with other noise

**How it showed.** The repeated `run` computed everything again in `segment002-from-1ms`, and a seeded script ended with -0.73 for 1.53.

**Found by.** A further independent test of the Brian device. 3 of its 52 Ctrl-Cs at random moments hit it.

**Cause.** The random state and the store's number were taken back only if there was a segment. Beginning one draws the noise's key and takes a store before it exists, and finishing one drops it after an exception.

**Fix.** They are taken back whenever an interrupted run without pauses stands at its beginning. A run that had not yet asked for a store leaves the stores' names alone: it must not be handed that of the run before.

**Test.** `test_a_run_resumes_after_ctrl_c_at_its_very_start_or_end` in `tests/brian/test_state.py` interrupts at five moments.

**Cost.** None.
