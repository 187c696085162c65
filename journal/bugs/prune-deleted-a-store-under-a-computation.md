# `prune` deleted a store in which a run was being computed again

**How it showed.** While an edited stage or a `restore` simulated, the store was finished and old, and `prune --older-than` deleted it.

**Found by.** A second independent search of the operator's tools.

**Cause.** Such a process is no machine of a run, and so has no heartbeat.

**Fix.** It leaves a mark with its process, which every removal heeds as it does a machine that has not signed off.

**Test.** `pausing::a_store_is_not_removed_while_a_run_in_it_is_computed_again`.

**Cost.** If it is killed on another host, the store needs `remove --force`. That does not watch it, since the mark never changes.
