# A machine passed its trials, although its large calls failed

**How it showed.** The run waited for as long as one machine could not read the middle of a part. So it did if writes above 16 KiB failed on a machine that computed alone, or on most.

**Found by.** The author of [another fix](most-machines-could-not-use-the-store.md), who left these cases open.

**Cause.** A trial wrote 16 KiB, and read two bytes of a part.

**Fix.** While a machine's transfers fail and its trials pass, each trial moves twice as much as the last, up to the size of what fails. Those for a load read on where the last one ended, and so cover every byte.
The first that fails is named in the heartbeat, and whoever watches the machine makes that very transfer, or [as much of it as its link allows](a-leader-on-a-narrow-link-failed-anothers-trial.md). All else is as before, with the same time limit: the machine is at fault only if the other's trials pass promptly for two timeouts.

Trials grow only while they take less than a quarter of their limit, beside the machine's own parts. So they stay small on a store that is merely slow, and none fails for its size alone. That answers both objections to trials that move whole parts.

**Test.** `large_parts.rs` in the simulation, where neurons now can carry ballast, and `so_is_one_that_can_read_all_of_a_part_but_its_middle`. `such_a_fault_of_all_machines_evicts_and_deposes_nobody` is the other side. On Ceph, behind proxies that refused writes above 500 kB, one machine went on without two others after 80 s, and nobody was evicted when it struck all three.

**Cost.** One more field in the heartbeat. While such a fault lasts, the machine and its watchers each move up to two parts a second more. Finding it takes a second for each doubling, so up to 10 s.
A machine that is killed in a trial can leave a part's worth in each folder, until its epoch is collected. As before, nobody is judged while the store is too slow for a prompt trial. So a fault that begins only at a size which takes a sound machine over 4 s is taken for the store's.

**Tried in vain.** At first no machine complained of failing another's transfer, so that a hundred followers could not keep each other busy with it. Then an idle leader with the same fault judged nobody, and stayed. The seeded schedules showed that, and now a leader does complain.
