# The refusal of an edited Brian script could not be read or followed

**How it showed.** Another `tau` gave 2,000 characters of generated code, and the advice to give `overwrite=True`, which the command had no option for.

**Found by.** An ordinary study by someone who had not written the device.

**Cause.** The engine's comparison of two models reached the user as it was.

**Fix.** The device names the store and the ways out, and says so if an earlier release made it. The command has `--overwrite`.

**Test.** `test_an_edited_script_is_refused_in_its_own_terms_and_can_overwrite` and `test_the_store_of_an_earlier_release_is_refused_as_such` in `tests/brian/test_options.py`.

**Cost.** None.
