# A sweep replaced the table of another

**How it showed.** An edited model was swept into the folder of an earlier sweep. All its runs were refused, as they should be, and their rows of failures then took the place of `results.csv`.
A sweep of other points replaced it without any failure. If the earlier stores had been pruned, that file was all that was left of them.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** The table was written in the place of any older file, since a sweep that is repeated or extended has to renew it.

**Fix.** If the older `results.csv` has a finished run of which the new table has no results, or is no table of a sweep, it is renamed to `results.1.csv` or the next free name, and the command says so.

**Test.** `a_table_with_results_that_the_next_one_lacks_is_kept` in `sweeps.rs`.

**Cost.** A script that sweeps other points into one folder again and again leaves a table for each call. A file that `--table` names is replaced as before, and so are the rows of a run that has another duration now.

**Tried in vain.** Knowing a run by its name alone. A tester of that fix pruned the stores and swept an edited model under the same names. Other spikes for the same duration now count as other results, also with `--overwrite`.
