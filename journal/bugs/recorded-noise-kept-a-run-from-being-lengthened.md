# A recorded `NoisyCurrentSource` kept a run from being lengthened

**How it showed.** The script's store refused it once `run(5)` had become `run(10)`.

**Found by.** Reading, during the fixes of PyNN's old stores.

**Cause.** Recorded noise is a schedule in the model, which ended with the call.

**Fix.** It is listed in stretches that count from the source's start, of at most 1,000 draws and 50,000 values. The run stops between them.

**Test.** `test_the_last_run_of_a_script_that_records_noise_can_be_lengthened` in `tests/pynn/test_stores.py`.

**Cost.** A short run draws a whole stretch, and a long one has an edit for each. A store of numerics 7 keeps its schedules, and so still needs a further `run`.
