# A copy of a run that had only its header was no run

**Found by** an independent test of backups, in 2 of 8 copies of a fork that had just been started.

**The fault.** `Run.save` put its folder in place, and then raised "this run is gone". The folder was no store, and was in the way of the next `save`.

**The cause.** A copy has no run log, and without one a run counts only from its first record on.

**The fix.** Such a run has simulated nothing, so `save` says that there is nothing to copy yet, and leaves no folder.

**The test.** `test_a_run_that_has_only_its_header_is_not_saved_as_a_folder_without_a_run`.
