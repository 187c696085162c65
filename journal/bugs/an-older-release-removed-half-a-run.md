# An older release removed only the first record of a run in format 3

**How it showed.** A release of format 2 refused to read such a store, but its `remove` and `--overwrite` succeeded. This release then showed the run that was said to be gone, and not the one that had overwritten it.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The older release takes any first record with a sound checksum, a `record` and an integer `format` for a run that it may remove. It knows no name with an identity, so it sees no heartbeat and deletes that one record. The header's copy then stands in.

**Fix.** The run header spells its format `3.0`. That is the same number to a reader of JSON, but no integer to the older release, which now finds nothing to remove and refuses to overwrite.

**Test.** `replacing::releases_of_format_2_do_not_take_the_first_record_for_one_that_they_may_remove`. The older release itself was tried by hand.

**Cost.** Its message is less clear: it says that the record "is not in this version's format", and its `remove` says that there is no run.
