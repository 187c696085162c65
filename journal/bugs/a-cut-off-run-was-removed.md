# `remove --force` deleted a live run that was cut off from its store

**Found by** the author of [an earlier fix](a-run-that-could-not-write-seemed-dead.md), who argued that nothing could be done.

**How it showed.** A run on another host could neither write nor touch its heartbeat. `status` and `list` called it stopped, also while it waited for a full bucket, and `remove --force` deleted it.

**Cause.** Commands asked only the store, which is the same whether a machine is cut off or dead. The argument went on that a call to the machine would not help where its whole host is cut off. That is true, but a hung mount,
an expired key and a full bucket leave the network alone.

**Fix.** Commands knock: one datagram with the launch's id, which the machine answers while its heartbeat is overdue. Several machines use their sockets for hints. One that runs alone names a port in its heartbeat, and opens it only for that time.
`remove --force` knocks for as long as it watches the store, so a cut that ends meanwhile shows either way. No answer proves nothing, and a dead run is removed as before.

**Not taken.** A port that always answers would be open on every laptop, and would make a copy of a live store count as live. A signature would keep readers, who lack the secret, from asking, and a forged answer only prevents a removal.

**Test.** `tests/operating/test_cut_off.py`.

**Cost.** A run on one machine used to listen only on loopback. It now opens one UDP port at its address while it is cut off. `status` waits a second longer for a silent host that does not refuse the knock.

**What is left.** A host that reaches neither the store nor the one who asks gives no sign at all, like a dead one. That is also so where UDP is blocked, and for machines of earlier releases.
