# Hints over direct links, or the store alone?

**Decision.** The leader and each follower exchange small signed datagrams that say only "I live" and "read the store now". A loss is
noticed in 2 s. All that is acted on is still read from the store, which is also the fallback.

**The problem.** [All news went through the store](control-through-the-store.md), polled every 8 ms times the number of machines.
At 2dd8353 a paused or destroyed machine stalled everyone for 9 to 13 s, of which the rebuild was 0.3 s. With 1,000 machines on one
host the first commit came after 40 s, and commits were 24 s apart. Both have one cause: the store is too slow and too unsteady to be
asked often, so the timeout had to be long and the polls rare.

## The options

**The store alone, with a shorter timeout.** It keeps its virtues: one channel, no port, and everybody sees the same heartbeats. But
Ceph holds up writes for 6 to 11 s when one of its members fails, and often for some objects only. A timeout of 2 s would then evict
sound machines. And three small Ceph servers take 400 writes a second, so four heartbeats a second each would stop at 100 machines.
This design is still there, as the fallback, and a test runs it.

**A membership library.** We read the documents of three well-kept ones. `foca` (SWIM) has no I/O, so our simulation could run it, while `chitchat` and `memberlist`
bring their own tasks. All three make a group agree on who is in it, by gossip, over several rounds. We need the opposite: the log already says who
is in, only the leader acts on a suspicion, and most of our messages say "read now", which should take one hop. What we would have used of them is a timer for each peer.
A phi-accrual detector fits its timeout to the usual gaps between heartbeats. Ours are regular until a host freezes, so it has nothing to learn from. None was tried.

**News in the messages.** A follower could send the description of its saved window straight to the leader, and spare the store a write. Then a false
message commits a window that is not there, and the messages are too large for a datagram. Not built.

**Hints that carry no news** (8d20b9b). The leader and each follower exchange one signed datagram of 65 bytes, four times a second and whenever it changes. It says
"I live", "I hear you", "the log has so many records" and "my heartbeat has news". Whatever is acted on is still read from the store. This is the one that we keep.

| simulated, with a rebuild of 0.5 s and a window of 0.4 s | hints | the store alone |
|---|---|---|
| a follower of 8 is paused, to the next commit | 3.1 s | 8.9 s |
| the leader of 8 | 3.1 s | 9.0 s |
| a follower or the leader of 200 | 3.1 s | |

**What hints cost.** A UDP port. And one heartbeat in the store for each machine and window, where the poll used to gather several windows into one: 128 machines with windows of 0.9 s
wrote 146 a second and not 125. With windows of 0.09 s it was 1,439, which a review noticed, so there is now a ceiling of 1,000.

## Two channels, and one leader

The first design was afraid of a leader that can commit but that half of the machines cannot hear. So silence on a link is never enough. A machine that loses a link says
so in its heartbeat, at once. The other end reads that heartbeat eight times a second while it suspects the machine, and on finding itself named there it goes back to the
store's timeout. A heartbeat that [merely goes on changing](bugs/late-hints-evicted-the-living.md) is a sign of life too. Only a machine that is silent on both channels is given up in 2 s. Where UDP is blocked no link ever comes up, and the old protocol runs.

It works the other way too. A machine whose hints arrive gets twice the store's timeout, so a store that stalls for some machines evicts nobody, which we could not promise before.

Followers do not all race to replace a silent leader: the first member does, a quarter of a second later two more, then four. The loss of the first 64 costs 1.5 s, and not 64 turns.

## Partitions are found by the ranks, not by hints

We first meant every machine to send hints to every other. But a lost hint would then have accused a link, a firewall that drops UDP would have shrunk the run to one machine, and a
cut that no spike crosses would have ended an epoch. Instead, when a machine's ranks have stood still for half a second, it dials the awaited rank's host over TCP, which is the path that matters. If
that gives no answer it dials all the others, and reports those that stay silent for a second. The report is withdrawn when the ranks move.

A rank that is still building accepts no connections, and old kernels queue only 128. So a stall is probed three times at most, and a host that answers ends the probe.

On real machines, a run that could not go on with either side of a partition tried again every 7 s, and each attempt first built its synapses for 5 s and then lengthened somebody's quarantine.
An epoch that follows one without a commit now probes while it builds, and the same fault counts once.

**A wrong guess.** With 200 machines and one cut off, the run kept 128: those that the lonely machine had probed. If the leader is on one side of a partition, its own links show both sides exactly,
so it now goes by them (61fc925).

## Timeouts that remember too much

The timeout used to double with each epoch that ended without a commit. A partition of a minute raised it to 64 s, and the next loss took 50 s. Now it doubles for one machine only, when that machine's
silence has ended an epoch and it then turns out to be alive. That is the one case in which a timeout was too short. A commit resets it. The same story takes at most 8.2 s, in 24 simulated variants.

Our first version doubled at every false alarm, but only twice. A review broke it both ways: a needed machine that froze for 9 s at each build stalled the run for ever, and pauses during a wait for machines made the next loss cost 9 s.
The same review saw a recovery take three epochs, since each let in another machine whose quarantine had just run out. Those now return only right after a commit.

With 1,000 machines on one host the first step now comes after 3 s, a window is committed 0.1 s after its last part, and a loss costs 5 s ([scaling](measurements/many-processes.md#a-thousand-machines)).

## With detection quick, the rebuild is what is left

On real machines a new epoch came 0.8 to 3.6 s after each fault, and yet the next commit took 4.5 to 4.9 s more than a window, in the median. A fault every 30 s left 64 to 79% of the speed.
The run was long, so `--synapses auto` stored nine tenths of the synapses, and built them for 1 to 5 s at each loss and again at each return. With `--synapses drawn` the same run was just as fast,
since its ranks wait for the network anyway, and it built in 0.2 s. So on a slow network, storing must now repay its build within a biological second. halvard-full stored next to nothing there before, and does not change.

Keeping the synapses of ranks whose neurons stay the same would help on any network. It needs plans that move little, and is not built.

## What real machines added

256 machines of one core, halvard-medium, Ceph on three of them (which had 8 cores). About 34 work and the others stand by. A window takes 2.5 to 5 s.

| | first step, s | from a finished window to its commit, at most, s | a machine is frozen: to the next commit, less a window, s |
|---|---|---|---|
| hints (61fc925) | 6.3, 7.0 | 0.5 to 1.4 | 3.2, 2.9 |
| the same, all 256 working | 5.1 | 1.6 to 2.6 | 5.4 |
| opening in waves | 4.8, 5.2, 11.4 | 0.6 to 2.3 | 4.3 (the leader), 3.9 |
| and one first heartbeat, not three (07ff0ed) | 8.2, 8.3, 6.4 | 0.9 to 1.3 | 5.0 (the leader), 4.0, 6.5 (the leader) |

The last run was cut off by our own time limit. All others had the digest of one process. The hosts grew more crowded as we went, and windows took twice as long in the last row as in the first, so the rows say little about each other.

- **Opening took 3.7 s**, because every machine tested the store, tried to found the run and claimed the lead: 2,800 writes. Now about 16 go first, and the others find it done. The lead was then claimed after 1.2 to 2.3 s.
- **Twice a sound leader was deposed**, both times 2 s after an epoch's second commit, which is when the balancer first searches. Our reading is that planning blocked the protocol's one thread, on a core that it shared with a rank.
  On a quiet core a plan for these machines took 0.76 s, and one for halvard-full on 1,024 ranks 3.1 s, nine tenths of it in checking memory. Keeping each projection's longest delay made that 0.45 and 2.3 s.
  And a second thread now repeats the last hints while the protocol is busy, for 8 s at most (cd8f929).
- **A takeover waited 6 s for a machine that had been lost earlier**, whose heartbeat was still in the store. It now waits only for members, and for machines that have shown life (cd8f929).

The 3 to 6 s from the claim to the first plan are the leader's one slow core, reading 256 heartbeats and planning. The last two changes came after these machines were given up, so **the first step in 5 s on 256 machines is not shown**.
On 32 machines of 8 cores it comes after 1.7 s.

## A healthy machine was evicted with a dead one

A dead machine's hints were replayed, so the leader took it for alive, and its broken links for a partition. `losing_side` then put every machine
that had not yet reported a cut on the dead one's side. Both were wrong, and both changed:

- **Hints are numbered,** and only a new number is a sign of life. The thread that repeats hints for a busy protocol numbers its repeats too, which is
  why the socket does the numbering.
  At first only a number above all earlier ones counted. A schedule with 242 machines, all of them needed, then never finished: its hints were late by up to eight
  timeouts, few set a record, and the links were never all up at once. So the last 128 numbers are remembered, as in IPsec's replay window.
- **Sides come from one probe,** which asks every host, and no longer from who has reported. The smaller side loses. Before, a machine of the larger side
  that reported first got its own side evicted.

With `--timeout 20` the first probe has its answer after 15 s, and `status` said "running" until then. Now a machine says in its heartbeat when its ranks have
stood still for 2 s, and the leader names whose spikes are missing. That evicts nobody.
