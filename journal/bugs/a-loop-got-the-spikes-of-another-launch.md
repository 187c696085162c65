# A loop got the spikes of another launch

**How it showed.** `advance` returned spikes that were computed without the script's inputs, and those inputs were never stored. A script with `overwrite=True` that calmed a runaway got 72 spikes in its second pass, and 7 in its first.
A `restore` between two calls gave 32 for 74, a launch that extended the run after a lost machine 15 for 25, and a new run of equal length 31 for 50. `verify --sample` failed for some of those stores.

**Found by.** An independent test of scripts under faults. The run of equal length was found while the fix was designed, and the late commit of the script's own failed call by reading.

**Cause.** The steering took any epoch that began between its last commit and its instructed step for its own work. The controller compared the store only if the current run had the identity that it expected.

**Fix.** [Every step is vouched for](../a-script-and-its-run.md#every-step-is-vouched-for). A retired run's verdict is also heeded with `overwrite`, so the wild run is not restored.

**Tests.** `tests/package/test_own_steps.py`, `test_a_script_that_answers_a_runaway_does_the_same_when_it_is_run_again` in `test_runaways.py`, and `test_disturbed_scripts.py`.
