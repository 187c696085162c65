# `ignore="lgn_weights"` also dropped the SONATA input `lgn`

**How it showed.** Nothing fired.

**Found by.** The audit of e943d4d.

**Cause.** Names were looked for within the string.

**Fix.** A string is one name.

**Test.** `test_ignoring_one_name_leaves_the_names_that_it_contains` in `tests/package/test_sonata_files.py`.

**Cost.** None.
