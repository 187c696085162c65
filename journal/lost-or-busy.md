# Telling a lost peer from a busy one

**Decision.** Whether a silent peer can be reached is asked of its kernel, by a second connection that carries nothing. So a busy rank is
never accused, and a cut link is found.

**The problem.** A link that has been cut must be reported, or the run waits for ever: both machines still reach
the store, so neither looks dead. But a rank can be silent for minutes and be well. It builds its synapses, or
delivers a burst, or shares a core with thirty others. Accusing it ends the epoch, the next one rebuilds and meets
the same burst, and the run never gets past it.

**Pings** were ruled out by reasoning. Answering them while the engine computes takes a second thread that owns
the sockets, which puts a hand-over on the path of every round, and on an overloaded host that thread is late too.
The peer's *kernel* answers whatever the process is doing, so we ask the kernel. Paused processes are left to the
heartbeat.

There are three ways to do that. The first two were tried as one-line changes to `tcp/link.rs` on top of 1881036
and 0cce473, against the tests in `crates/exchange/tests/tcp`. These use a timeout of 2 s, and drop packets in one
direction with nftables in a network namespace.

| | peer reads nothing for 8 s | cut while idle | cut while sending | cut while connecting |
|---|---|---|---|---|
| keepalive and `TCP_USER_TIMEOUT` on the stream | **accused** | not run | not run | not run |
| keepalive alone on the stream | not run | found | **test hung** | **test hung** |
| keepalive, and probes (ce08585) | waited for | found | found | found |

The hung tests were stopped after 30 s.

The first was our plan, and it is the usual advice. It fails because Linux counts time spent at a closed window
against `TCP_USER_TIMEOUT`, even though the peer acknowledges every window probe. So a burst that fills a busy
rank's receive buffer gets it evicted. Leaving the option out is no better: keepalive is suspended while any byte
is unacknowledged, and retransmission goes on for about a quarter of an hour by default. And a rank that is
waiting to be called has no socket at all for the kernel to watch.

**What we do.** The stream has keepalive only. When a peer has been silent for a quarter of the timeout, we open
a second connection to its port and send nothing on it. That one has `TCP_USER_TIMEOUT`, and can never meet a
closed window. It needs packets to pass both ways, so a one-way cut stops it from either side. A busy peer's
kernel holds it in the backlog. Any byte from the peer ends it. A run that is moving makes probes only on links
that carry nothing back, and no rank holds more than 64.

Also considered, and not built: credits that keep the window from closing (they cap a burst at one small
buffer a round trip); a permanent idle connection beside each stream (twice the descriptors, under a limit of
1,024).

**A wrong guess in the tests.** The "idle" test first made its cut straight after a ping and a pong, and with
probes turned off it hung like the others. Presumably the last acknowledgement was still being delayed, so the
link was not idle at all. With a pause before the cut it passes on keepalive alone, as it should.

**What probes miss.** Something may drop one connection's packets, or only large ones, and let new connections through. `TCP_INFO` shows that, and
[is read for it](bugs/a-connection-that-loses-its-packets.md). And a flood that filled a building rank's backlog would make it look unreachable, so
[a thread keeps room there](bugs/a-full-backlog.md).

## The handshake is shaped by the same fear

A caller that finds its peer in another epoch, or is pushed out of a full lobby, must try again without blame.
Once the link is open, a hang-up is a fault. So no moment may exist at which the caller believes the link open
and the answerer may still drop it. With the caller speaking first that takes four messages. With the answerer
speaking first it takes three: the last is the answerer's own proof, sent only when it has committed itself.

The epoch is mixed into the key rather than sent. A stale rank is then simply a stranger, and there is no second
way to refuse someone.
