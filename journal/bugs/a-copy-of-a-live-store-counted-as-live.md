# A copy of a live store counted as live

**How it showed.** On the host of a live run, `status` said that a copy of its store was waiting, and `remove --force` refused the copy and told the user to stop the original.

**Found by.** A tester of the operator's tools.

**Cause.** A process that was running on the observer's host counted as a writer of any store that named it.

**Fix.** A machine says on which store it was launched. If that is not the observer's, the process counts like one on another host, and is watched. It does not count as ended, since two mounts may show one store.

**Test.** `overwriting::a_copy_of_a_live_store_is_not_live`.

**Cost.** The store's path in each heartbeat, and for each machine in an epoch. While the original's process lives, removing the copy takes `--force`.
