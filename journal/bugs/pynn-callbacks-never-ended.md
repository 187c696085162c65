# A PyNN run with callbacks never ended

**How it showed.** With a duration a little after a step, such as 10.1 in single precision, it stood at that step for ever.

**Found by.** The audit of e943d4d.

**Cause.** The backend took the end for the step, while PyNN's loop waited for the end itself.

**Fix.** `run_until` puts the end on its step first.

**Test.** `test_a_run_with_callbacks_ends_at_the_step_that_its_duration_stands_for` in `tests/pynn/test_backend.py`.

**Cost.** None.
