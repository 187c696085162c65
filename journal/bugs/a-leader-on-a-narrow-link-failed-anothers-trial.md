# A leader on a narrow link failed another machine's trial, and was left out for good

**How it showed.** One of three machines on Ceph had its writes above 3 MB refused, and was rightly left out. Then the leader, whose uplink of 600 kB/s was enough for its parts, was deposed as one that "cannot use the store". It did not come back when the fault had healed.

**Found by.** A tester of [the fix that let trials grow](a-trial-was-smaller-than-the-fault.md), which caused it.

**Cause.** The leader adopted the other's transfer whole. That had grown on a wider link, and a trial has a fixed time limit. A machine that is left out repeats the trial that it has failed, so it failed for ever.

**Fix.** The leader grows an adopted transfer from 32 KiB, as it does its own, and only while its trials are quick. It judges nobody while the transfer still grows. And the trial of a machine that is left out gets as much time for its bytes as a part does.

**Test.** `a_leader_on_a_narrow_link_outlasts_a_machine_whose_large_writes_fail` and `a_machine_that_was_left_out_comes_back_even_if_its_link_has_become_narrow`, in the simulation's `large_parts.rs`.
In three runs on Ceph, at 600 and 900 kB/s, the leader was never deposed, and all three machines were members at the end. But in each it was left out for 16 to 33 s, once or twice, by the older rule for parts that come long after the others'.
That was looked at again, and stays. It happened only while two machines shared the state, when the leader's parts came more than 16 s after the other's, which is the case that the rule is for.
The run then committed 21.7 biological seconds in the 16 s without that machine, and 22.4 in the next 37 s with it.

**Cost.** A leader on a narrow link judges by as much as it moves promptly. So it can blame another machine for a fault of all that strikes only larger calls. Where large calls hang, a machine that is left out notices later that they work again: by 8 s for each MB of a part.

**Tried in vain.** Nothing.
