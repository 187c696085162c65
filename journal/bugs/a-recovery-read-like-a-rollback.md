# The line of a recovery read like a rollback

**How it showed.** After a loss a machine printed "epoch 4: from 0 ms", although the survivors kept all their steps. The `epoch` event had no field for the time that they had reached.

**Found by.** An independent test of many machines.

**Cause.** The line named the epoch's start, which in a recovery is the last commit. Only the lost neurons go back there.

**Fix.** It names the time that the survivors have reached: "epoch 4: from 4995.2 ms, once the lost neurons have caught up, with ...". The event has that as `reached_ms`, and its `start_ms` is as before.

**Test.** `the_line_of_a_recovery_names_the_time_from_which_the_survivors_go_on` in `crates/cli/tests/processes/recovery.rs`.
