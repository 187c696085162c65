# A frozen file system hid a live run

**How it showed.** While a file system was frozen, as for a snapshot, `status` on another host said `stopped` of a run that was waiting for it.

**Found by.** The author of [the fix for a full disk](a-run-that-could-not-write-seemed-dead.md).

**Cause.** Every sign of life was a write.

**Fix.** While its heartbeat is held up, a machine locks another random byte of the old one every half second. An observer asks which byte is locked, which takes no right to write, and counts a change as a touch.
A lock that merely stands says nothing, so a paused or dead machine's cannot keep `remove --force` from working.

**Test.** `overwriting::a_run_on_another_host_whose_writes_hang_is_seen_to_wait`.

**Cost.** One `fcntl` for each heartbeat that is watched, and one thread while a heartbeat takes over half a second. A reader of the store can feign life in the same way, and so hold off `remove --force`.

**Tried in vain.** A probe by `status`, as `remove --force` makes one, would hang until the thaw, and no signal could end it. A new value of `state` for silent runs would leave scripts waiting for ever that launch a killed run again once it is `stopped`.

**What is left.** It takes a file system whose clients share their locks.
