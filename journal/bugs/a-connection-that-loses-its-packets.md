# One connection that lost its packets halted the run

**How it showed.** With a firewall that had forgotten one connection, or a path that dropped large packets, a run stood still until the kernel gave up: for 929 s in one trial.

**Found by.** The audit of e943d4d.

**Cause.** A stream has no limit on unacknowledged bytes, since Linux would hold that against a peer that is only too busy to read. Probes were to make up for it,
but they are new connections with small packets, and got through.

**Fix.** Eight times in a timeout, a rank asks the kernel how often each stream to another machine has sent its oldest packet again, and how long it now waits between tries. That
wait doubles, so it tells how long the packet has been stuck, without a clock of ours. At three tries and a wait of a whole timeout, the link is lost. A paused or busy peer
closes its window instead, which causes no retransmission.

The handshake had the same flaw, which would have halted the next epoch: a caller whose challenge is lost waits as it would for a peer that builds. Now the answerer's kernel gives
such a connection up after a timeout, and a reset that comes before the challenge is no sign of life.

**Test.** `a_stream_that_loses_its_packets_is_found_though_the_host_answers` and `a_handshake_that_loses_its_packets_is_found_though_the_host_answers`. In the seeded simulation
this is a cut between two machines, which it had already.
With three real machines under load, 14 lost connections, one after another, cost 10 to 15 s each. Ranks that were paused for all but 3 ms in each 700, receive buffers of 4 kB, a link of 1 Mbit/s and a
loss of one packet in ten ended no epoch. At 100 kbit/s for all links together, with a short queue, links are given up, as they were before this fix.

**Cost.** One system call a second for each link to another machine. The loss is found after one to two timeouts. Linux never waits more than 120 s, so with a longer `--timeout` it is left to the kernel, as before.
