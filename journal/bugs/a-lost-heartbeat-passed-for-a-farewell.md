# A lost heartbeat passed for a farewell

**How it showed.** For a second after the heartbeats of a live run were deleted, `remove` and `--overwrite` took that run. `status` said `stopped` then, and also if they were garbled, or while the run joined again with a new secret.

**Found by.** The author of another fix, and the campaign of faults for `status`.

**Cause.** A machine signed off by deleting its heartbeat, so a loss looked the same. And a watch ended as soon as it saw no heartbeat.

**Fix.** The log says whom to expect. A machine of the last epoch has left only if its own last step is committed, which the epoch now records, if it has written a farewell, or if its process has ended on the observer's host.
Any other is watched like a silent one, and a log that grows counts as a sign of life. A removal decides from one reading of all that. `status` names the machines of a stopped run that have not signed off, and says that they may be paused or cut off.

**Test.** `overwriting::a_run_on_another_host_whose_heartbeat_is_lost_is_removed_only_once_it_has_signed_off` and `a_run_on_this_host_is_live_whatever_has_become_of_its_heartbeat`.
In the simulation, `presence::a_machine_whose_heartbeat_is_lost_stays_present_until_it_signs_off` and the two after it.

**Cost.** A removal reads the end of the log. A machine that leaves early makes one read and one write more, and its empty file stays. A finished run is removed without any wait, as before.
An unfinished run from another host takes `remove --force` if it was copied without `provenance/`, or if its store took no farewell.

**What is left.** A launch that no epoch names yet, such as a spare, is known only by its heartbeat. It has computed nothing.
