# A sweep did not resume after it was killed while it removed an old run

**How it showed.** `sweep --overwrite` was killed while it removed a run of format 2. From then on the same command failed for that run, since a record of its log was missing.

**Found by.** A tester of the operator's tools, at 4 of 79 points of a kill.

**Cause.** Such a run loses its records before its header. The sweep and its launch each read the whole log to tell whether a run was another, and overwrote none that they could not read.

**Fix.** The sweep first asks the header. Another seed, trial or numerics version settles it, and every run of format 1 or 2 has other numerics. The launch
[goes by the identity](a-queued-task-deleted-later-runs.md). A damaged run that may be the right one is still left alone.

**Test.** `a_run_whose_header_is_anothers_is_overwritten_whatever_is_left_of_its_log` in `sweeps.rs`.

**Cost.** With `--overwrite`, each run's header is read once more.
