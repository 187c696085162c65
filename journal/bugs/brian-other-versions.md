# With a newer Brian, each script with `on_pre` died of an `AttributeError`

**How it showed.** With Brian 2.10 or 2.11: `'Queue' object has no attribute 'get_capsule'`.

**Found by.** A test against the newest releases of what the project depends on.

**Cause.** The device stands in for inner parts of Brian 2.9, and did not look at the version.

**Fix.** The import refuses any version but 2.9, with the command that installs it.

**Test.** `test_another_version_of_brian_is_refused_with_the_one_to_install` in `tests/brian/test_options.py`.

**Cost.** Brian 2.7 and 2.8, which were never tested here, are refused too.
