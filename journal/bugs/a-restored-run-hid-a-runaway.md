# A restored run hid a runaway from a script

**How it showed.** A script with `overwrite` had run once, and was given a lower `rate_limit`. After an overflow that it caught, a `run` at 135 Hz returned, although the limit was 60 Hz. On an empty store it raised `RunawayError`, and so did the next pass. No spike was wrong.

**Found by.** An independent test in which random scripts share one store, and each must get what it gets from a store of its own.

**Cause.** With `overwrite`, a launch restores the retired run that has most of its steps, and judges only the last commit of that. The controller judges stored steps before it launches. But it asked the retired runs only at the script's start, or where the current run had other inputs.
It did not ask them where the current run simply ended, at the call's start or within the call. The overflow only led there: it was computed again, which retired the full run.

**Fix.** The controller asks each run from which the call could get its steps. With `overwrite` those are all retired runs with the script's history, unless the current run has the whole call.

**Options.** Judging after the launch would come too late: the wild run would be current, and the launch might have computed on from it. A launch that never restores for a script would compute steps again that the store has.

**Test.** `test_a_script_hears_of_a_runaway_in_a_run_that_its_launch_would_restore` in `tests/package/test_rate_rules.py`.

**Cost.** With `overwrite`, a call that begins a launch lists the runs and reads the logs of the retired ones once more.
