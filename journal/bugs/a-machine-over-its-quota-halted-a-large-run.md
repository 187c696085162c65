# One of 16 machines that was nearly over its own quota halted the run

**How it showed.** A follower had room for its state, but not for a heartbeat with its output. The run stood for as long as it was watched, although 15 machines could write. A stop then committed 0 of 1,000 ms.

**Found by.** An independent test of the fix for [a nearly full disk](a-nearly-full-disk-evicted-healthy-machines.md), which had caused it. No release has it.

**Cause.** The machine wrote its heartbeat without the shares, so that call succeeded. The leader excuses a machine that finds no room, and leaves it to the self-tests to tell a quota from a full disk. But no call had failed, so no self-test began.

**Fix.** The refused heartbeat counts as a failing write of its length. The machine's self-test seeks that much room, and so does the leader's. If only the leader finds it, the machine is left out.

**Options.** A time limit on the leader's excuse would again evict healthy machines from a disk that is full for all.

**Test.** `a_machine_whose_own_quota_has_no_room_for_the_shares_in_its_heartbeat_is_left_out` in `crates/epoch/tests/simulation/full_stores.rs`. The simulation's quota had spared heartbeats, so no earlier test could find this. A first draft, in which the shares piled up while the store was full for all spikes, passed without the fix too.

**Cost.** Self-tests of the size of a heartbeat, while there is no room for it.
