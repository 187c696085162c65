# The times in a Brian script's store could not be converted

**How it showed.** The manual said that they are shifted by the longest delay. With a delay of 5 ms the shift was 0.3 to 4.8 ms. A recorded `v` was called `probe0`.

**Found by.** An ordinary study by someone who had not written the device.

**Cause.** The shift was the age of the oldest spike on its way, and other causes added to it.

**Fix.** The model's name has the exact time to add, and samples are named after their variable and monitor. `results` is refused where a group's name would stand for another group.

**Test.** `test_a_store_says_how_to_get_brians_times` and `test_a_store_has_the_scripts_names_or_refuses_them` in `tests/brian/test_reruns.py`.

**Cost.** None.
