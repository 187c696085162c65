# A sweep refused points that changed one parameter of different populations

**How it showed.** The points `E.params.I_e=500` and `I.params.I_e=500` were refused as one run that came twice.

**Found by.** The audit of e943d4d.

**Cause.** A path in a run's name was shortened by the other paths of its own point only.

**Fix.** Points whose names would be the same are named by their whole paths.

**Test.** `points_that_change_one_parameter_of_different_populations_have_names_of_their_own` in `design.rs`.

**Cost.** If a sweep grows by such a point, the older of the two gets a new name and is run again.
