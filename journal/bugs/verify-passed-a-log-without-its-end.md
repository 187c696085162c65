# `verify` passed a log that had lost its end

**How it showed.** `verify` and `verify --repair` called a store sound whose log had lost whole epochs, although a launch refused it for that.

**Found by.** The audit of e943d4d.

**Cause.** Only a launch looked for parts of epochs that the log does not have.

**Fix.** `Store::verify` makes the same check, before anything is repaired or collected. Commits that are lost within the last epoch show as a missing state, as before.

**Test.** `lost_log::a_log_that_has_lost_its_last_epochs_is_not_written_on`, which now also tries both commands.

**Cost.** Two more listings.
