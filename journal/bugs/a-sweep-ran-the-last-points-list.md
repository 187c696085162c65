# A sweep gave every point the last point's connection list

**How it showed.** A swept function wrote `list.parquet` and connected it. Weights of 100, 400 and 900 gave three finished rows with one digest.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** A sweep saves all its models before any runs, and `Model.save` names a user's list by its path alone.

**Fix.** A sweep's models keep the summary of each list, so the command refuses a file that has changed, as `rv.run` does. Copying each list would have let such a sweep run, but `FromParquet` is for lists of many gigabytes.

**Test.** `test_a_sweep_refuses_a_list_that_a_later_point_has_rewritten` in `tests/package/test_fixed_calls.py`.

**Cost.** None. The function needs a file for each point, and the refusal says so.
