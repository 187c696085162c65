# A sweep of a `Run` deleted that run

**How it showed.** The best run of a sweep was taken further in its store. `rv.sweep(best, folder, overwrite=True)` then replaced it, though a sweep spares the store that gives it its model.

**Found by.** A tester of the operator's tools.

**Cause.** Python hands the command a file with the run's model, so the command did not know where that came from.

**Fix.** Python names the store too, and the row fails as it does for the store's path.

**Test.** `test_a_sweep_does_not_replace_the_run_that_gives_it_its_model` in `tests/package/test_sweeps.py`.

**Cost.** None.
