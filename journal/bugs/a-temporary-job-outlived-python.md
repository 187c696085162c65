# A job in a temporary store outlived Python by 25 s

**How it showed.** The command was still there long after the script had ended.

**Found by.** The audit of e943d4d.

**Cause.** The store was removed at exit, and only then was the run told to commit its window there.

**Fix.** Such a job is aborted at exit, before its store is removed.

**Test.** `test_a_temporary_job_has_ended_before_its_store_is_removed` in `tests/package/test_running.py`.

**Cost.** Python's exit waits for the command's.
