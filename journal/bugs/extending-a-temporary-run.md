# Extending a temporary run deleted it

**How it showed.** After `run = rv.run(model, run.store, 200)` the directory was gone.

**Found by.** The audit of e943d4d.

**Cause.** Only the launch that had made a temporary store held it. The new `Run` had just its path, so the store went with the old object.

**Fix.** `TemporaryStore.holding` finds the live temporary store that a path is, or lies in. Every `Run`, `Job` and `Simulation` asks, however it was
made, and so does a launch for its parent and its model.

**Test.** `test_a_temporary_store_is_kept_by_whoever_goes_on_with_it` in `tests/package/test_rerunning.py`.

**Cost.** `rv.open(run.store)` now keeps a temporary store alive too.
