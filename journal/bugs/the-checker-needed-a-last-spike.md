# The checker of fault tests needed a spike in the run's last steps

**How it showed.** A test of `tests/under_faults` failed with "the undisturbed run has not been read up to step 44451, so nothing was checked". The undisturbed run has no spike in that step.

**Found by.** A full run of all checks.

**Cause.** Rows are recorded in slices of 50 steps, and a slice without rows is not recorded. A run that ended one silent step into a slice thus seemed to be read only in part. That is about one run in 300.

**Fix.** The checker now asks whether the undisturbed run has come that far, and has no spike after the last slice. A reference that lacks any spike is refused as before.

**Test.** `test_a_reference_is_read_to_its_end_although_its_last_steps_have_no_spike` and `test_a_reference_whose_last_spikes_were_not_read_checks_nothing` in `tests/under_faults/test_checker.py`.

**Cost.** None.
