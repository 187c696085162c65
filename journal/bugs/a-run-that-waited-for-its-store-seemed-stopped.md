# A run that waited for a full store seemed stopped

**How it showed.** While a disk was full, `status` said `stopped` of a live run on the same host, and `remove --force` deleted it.

**Found by.** The audit of e943d4d.

**Cause.** A full store takes no heartbeats. The host was asked whether a process had ended, but not whether it was running.

**Fix.** A machine records when its process began, so that it cannot be confused with a later one of the same pid. If that process is on the observer's host and is not suspended, the run is `waiting`, and is
not removed. For another host, see [the later fix](a-run-that-could-not-write-seemed-dead.md).

**Test.** `presence::a_run_that_waits_for_a_full_store_is_live_to_an_observer_on_its_host`.

**Cost.** About 20 bytes for each machine in a heartbeat and in an epoch. A copy that `cp` made of a live store [also counted as live](a-copy-of-a-live-store-counted-as-live.md) on that host.
