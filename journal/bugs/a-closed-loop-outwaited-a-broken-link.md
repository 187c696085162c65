# A closed loop waited for ever after a link to its script broke

**How it showed.** After an outage of the network of 25 s, a later `advance` never returned. And one machine that could not reach the script held the loop up for 16 minutes. `status` said `running` in both cases.

**Found by.** A second independent search of the clients, and one of the cluster under faults.

**Cause.** A machine has one connection to its script for launches, and one for its ranks. If only the second ended, nobody minded, and the ranks got no more instructions.
The first always has lines of progress on their way, so the kernel never probed it, and gave up only after all its retransmissions.

**Fix.** The ranks' side calls again. Once the script answers, the machine starts its ranks afresh if they were being steered, and the new epoch is told all instructions again. It must not do that sooner, since the script may have died, and its steps have yet to be committed.
A third connection carries nothing, and so is probed. If it ends and the script's host stays out of reach for 20 s more, the machine leaves.

**Tried in vain.** On paper: `TCP_USER_TIMEOUT`. It also ends a connection whose reader only thinks for long, and the lines of progress fill its buffer within minutes.

**Test.** `tests/package/test_script_links.py`.

**Cost.** One more connection to the script for each machine. A broken link costs a recovery, and a machine that is cut off still costs a minute.

**Still open.** A frozen machine keeps its connections, and the script goes on counting on it.

**Found later.** `test_a_machine_leaves_if_it_cannot_reach_its_script` hung in a run of CI, and passed 90 times on crowded cores. By reading, a quick machine makes the cut before the idle connection's handshake
is acknowledged, and the kernel then sends no probe on it either. That connection now also has a time limit on its data.
