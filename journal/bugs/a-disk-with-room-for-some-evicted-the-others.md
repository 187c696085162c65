# A disk with room for the parts of only some machines evicted the others

**How it showed.** With 19 MB free for a state of 25 MB, two of three machines were left out, one after the other, as ones that "cannot save their windows". That gained nothing, since the rest had to save their shares too.

**Found by.** A tester of the fixes for a full disk.

**Cause.** Once most had saved a window, the leader blamed any late machine that had trouble with the store. But a disk fills for whoever comes last.

**Fix.** A machine says in its heartbeat that the store is full for one of its parts, and the time of the late ones does not count meanwhile. A quota of its own still gets it left out, since it then fails a trial that the others pass.

**Test.** `large_parts::a_disk_with_room_for_the_parts_of_only_some_machines_evicts_nobody` in the simulation. `a_quota_of_its_own_still_gets_a_machine_left_out` is the other side.

**Cost.** One more field in the heartbeat. A machine with a quota is left out up to 10 s later, while its trials grow. One that cannot save the very window for which the disk was full is waited for as long again as that lasted.

**Tried in vain.** Nothing.

**Found later.** That fix had [the others wait for a machine with a quota on a very narrow link](a-quota-on-a-narrow-link-was-waited-for.md).
