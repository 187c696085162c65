# `remove --current` in a store that stayed full could not be completed

**How it showed.** Under a snapshot, a deletion frees no room. `remove --current` said "deleted", and ended with 0. If the store had a retired run too, all commands then failed with "nothing tells which is current", and the same command was refused: "there is no run".

**Found by.** An independent test of the operator's tools.

**Cause.** The run log still named the deleted run as current. The command knew only runs that have files.

**Fix.** The command accepts the run that the run log calls current, and records its deletion. While it cannot, it warns, and says to give it again once there is room. So does each command that meets the doubt.

**Rejected.** Counting a current run without any file as deleted, as is done for retired ones. `verify` would then pass a store whose current run has been purged.

**Test.** `test_the_deletion_of_a_current_run_is_completed_once_there_is_room`.
