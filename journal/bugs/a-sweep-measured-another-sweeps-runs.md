# A sweep measured another sweep's runs

**How it showed.** While `measure` worked through the rows of `rv.sweep`, a second sweep with `overwrite` was given in the same folder. A row then had its own 40.0 Hz beside a measured 83.4 Hz.

**Found by.** An independent search of the operator's tools. Reading each place where Python opens a run found two more: `Job.follow`, unless the job had printed its summary, and `Run.save`.

**Cause.** They opened a store by its path alone, when it could already hold another run.

**Fix.** Each names its run. For that, `sweep --json` has `run_ids`, and the event `epoch` has `run_id`. A retired run is read as before, and one that is gone gives an error.
Comparing the row's digest would have needed no new field, but two runs without spikes have the same. A column would have made the tables of equal sweeps differ.

**Test.** `tests/package/test_replaced_runs.py`.

**Cost.** None.
