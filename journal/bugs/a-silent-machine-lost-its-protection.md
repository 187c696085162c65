# A silent machine lost its protection after 32 s

**How it showed.** A run with a suspended machine is to be refused by `remove`, `prune` and `--overwrite`. Once the others had gone on without it for 32 s, it no longer was.

**Found by.** The audit of e943d4d.

**Cause.** The leader deleted the heartbeat after four timeouts, so as not to poll it for ever. That heartbeat was the only trace of the machine.

**Fix.** The leader moves it to a name that ends in `.silent`. The run does not poll those, but `machines_present` reads them. A machine that returns deletes its own when it signs off.
The heartbeat of a process that has ended on the leader's own host is deleted as before.

**Test.** `presence::a_machine_that_is_silent_for_long_stays_present_until_it_signs_off`. An older test pinned the bug, by expecting nothing in `notices`.
It now expects exactly the lost machine's trace there: `recovery::only_what_the_log_names_and_a_trace_of_the_lost_machine_is_left_after_a_recovery`.

**Cost.** A run that has lost a machine on another host needs `ranvier remove --force` before it can be replaced, also after it has finished, and `prune` keeps it. A paused machine there cannot be told from a dead one, and its refusal is promised, so that stays although it can no longer harm the next run. Each machine makes one more deletion when it leaves.
