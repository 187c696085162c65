# With `overwrite`, a front computed its later segments again in each pass

**How it showed.** A finished script for Brian with `overwrite=True` computed every segment but the first anew, and left one more retired run in each. After a crash it lost the time that they had taken. Its results were right.

**Found by.** The seeded test of disturbed scripts, by its rule that a last pass adds no run.

**Cause.** A front retires the other segments when it begins the first, so that none of an older script stays, and counts on a launch to restore those that it comes to. An open-ended launch restores nothing, since only the controller can compare inputs.

**Fix.** With `overwrite`, a controller that finds no current run restores the latest retired one if that has its first state. It is then compared, and replaced where it differs, as any other.

**Test.** `tests/brian/test_disturbed_scripts.py`, whose first script has `overwrite`.
