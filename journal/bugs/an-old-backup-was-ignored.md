# A backup of format 2 that was unpacked over a later run was ignored

**How it showed.** A run was overwritten after an upgrade, and its backup then unpacked in the same place. The older release read the backup, and this one the other run, which `verify` called sound.

**Found by.** A tester of the operator's tools.

**Cause.** Of two runs that have both gone on, one with a copy of its header ranked above the one in `log/0000000000.json`. A run of format 2 never has a copy.

**Fix.** It needs none once it has a record 2. The first record then decides. For a backup of format 3 [that is not enough](a-mirror-showed-an-overwritten-run.md).

**Test.** `a_backup_that_is_unpacked_over_a_later_run_counts_unless_it_may_be_what_was_copied_over`.

**Cost.** None.
