# A run whose heartbeat was garbled could be removed

**How it showed.** With the heartbeat of a live run cut short, `remove` without `--force` deleted that run.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A heartbeat that cannot be read counts as missing. That is right for the protocol, which waits for the next one, but to a removal a missing heartbeat means that its machine has signed off.

**Fix.** A removal gives such a machine a timeout to write its next heartbeat. If none comes, the machine counts as silent, which takes `--force`.
The first version of this overlooked the heartbeats that had been set aside.

**Test.** `overwriting::a_run_whose_heartbeat_is_garbled_is_not_taken_for_stopped`.

**Cost.** A removal reads the heartbeats once more, and waits 8 s if one stays garbled.

**Found later.** [A heartbeat that was lost altogether](a-lost-heartbeat-passed-for-a-farewell.md) still looked like one that was withdrawn.
