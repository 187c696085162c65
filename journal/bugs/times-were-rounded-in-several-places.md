# A time between two steps was rounded differently from place to place

**How it showed.** 10.00005 ms ended a stage at 10 and a run at 10.1. `run_until(10.25)` ended at 10.2, and that duration at 10.3. A bin of 0.25 ms was 0.2 in `rates` and 0.3 in `statistics`, where one of 0.35 was 0.3.

**Found by.** Independent searches of the edits and of the clients.

**Cause.** Python and three crates each had their own formula, with three margins.

**Fix.** `TimeGrid` does it. An end time goes up, a length goes to the nearest step with halves up, and a stage must be whole steps within the one margin.

**Test.** `tests/package/test_time_grid.py`.

**Cost.** `run_until` of a time between two steps can end a step later than it did.

**Found later,** by a tester of this fix. A store of numerics 7 then refused such a script. There a stage now ends where it did, which `tests/package/test_old_scripts.py` shows.
