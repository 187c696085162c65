# An input that was never committed barred a run for good

**How it showed.** A script on two machines set a parameter that made a neuron NaN. The corrected script, and any other launch on several machines, failed with that same message.

**Found by.** A second independent search of the cluster.

**Cause.** A machine that starts heeds a dead end in the log unless the model has been changed since. A script's edit leaves no such record, and the record that ends a loop copied the dead end.

**Fix.** A starting machine heeds no dead end of a launch that takes edits, and the closing record has none.

**Test.** `test_a_script_that_is_corrected_after_an_invalid_step_goes_on_with_several_machines`.

**Cost.** A machine of the failed launch that starts late has to meet the invalid step itself.
