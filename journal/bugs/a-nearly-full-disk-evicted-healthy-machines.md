# A nearly full disk evicted most of 16 healthy machines

**How it showed.** The disk had room for a small file, but not for one of 30 KiB. After 16 s the leader said that 11 or more machines had fallen silent, and the run went back to its last commit. 15 machines only waited.

**Found by.** An independent test of runs with 16 and more machines.

**Cause.** From 16 machines on, heartbeats enclose up to 32 KiB of output. So they were what found no room, and a machine has no other way to say so. The leader's own heartbeat is small, and it took that as proof that the store worked.

**Fix.** If the store is full for a heartbeat with shares, the machine at once writes one without them, which says that it finds no room. The leader then waits, as it does for a part. The next heartbeat tries the shares again.

**Options.** Moving the output into a part would need the same room, and undo the gathering for all later windows.

**Test.** `a_store_without_room_for_the_shares_in_heartbeats_evicts_nobody` in `crates/epoch/tests/simulation/full_stores.rs`.

**Cost.** A second write for each heartbeat, while the disk is that full.
