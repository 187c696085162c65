# A sweep lost an earlier table, and named only one of its old rows

**How it showed.** A sweep of another model and another duration replaced `results.csv` without keeping it. One that returned three runs of an earlier release named only the first.

**Found by.** Independent searches of the operator's tools, and of a user's work.

**Cause.** Any row of another duration was taken for a renewal. The statistics were not compared, and a file that could not be read counted as none. A warning was shown once, under the name of its first run.

**Fix.** The older table stays unless the new one repeats each cell of its finished rows. At its end a sweep names all the runs of each warning that came from several.

**Test.** `sweeps::so_is_one_of_another_duration_or_with_more_columns_or_that_cannot_be_read` and `a_warning_names_all_the_runs_that_it_holds_for`.

**Cost.** A sweep that is extended leaves one more small file.
