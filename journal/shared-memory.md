# Shared memory between the ranks of one machine

**Decision.** The ranks of one machine exchange frames through a ring in shared memory for each direction of a link. What does not fit takes
the socket or MPI, which also keep their job of finding dead peers.

**The problem.** The microcircuit took twice as long on 32 ranks as on 32 threads, and 1.6 times under MPI. Its ranks all
exchange every two steps, in rounds of about 50 µs. A rank with 31 peers needs 147 µs to send a round over loopback sockets
and 48 µs to receive it (the example `round` in `crates/exchange` at 27081bd, one run), so the system calls are the whole gap.

## What was built

Each direction of a link gets a ring in a memfd (1ce7408; the bytes are in `crates/exchange/WIRE.md`). The TCP connection stays, and with it
the handshake and all that we had learnt about [dead and paused peers](lost-or-busy.md). The fault tests pass unchanged.

**A full ring overflows to the socket.** The first plan was a byte stream through the ring, with the rest waiting in the outbox.
But a transport only runs while it is called, so a burst would wait for its sender's next step, a few KiB at a time, and writers would
need waking too. Now a frame that does not fit takes the socket, where the kernel holds megabytes, and each header counts the frames
that went that way. The same rule covers the time before the ring is mapped, and a peer that can never map it. So there is
no message that accepts an offer or switches over, and the rings can be small: 512 KiB a rank, or a page a peer if that is more.

**One flag says that a rank sleeps,** not one for each link, so that only the first of many senders pays for waking it. Both sides need
a fence. In 10 s of ping-pong no wake-up was lost in 895,254 rounds; with the fences taken out, 100 were lost in 25,225. A lost one
costs up to 100 ms and no result, so no test of whole links could see it. A unit test now races the two sides, and fails without either fence.

**vm-memory, not iceoryx2.** We read iceoryx2's interface and did not time it. It names its segments and nodes in the file system, and a later
process has to clean up after a killed one. Its queues have fixed sizes, and it has its own way to wait and to find dead peers, beside
the one that we need for other machines anyway. vm-memory gives only what was missing: atomics and copies over a mapping with no `unsafe`. Its
price is that it keeps each mapped file open, so a link takes two descriptors. A rank that lacks them uses sockets.

**MPI gets the same rings** (98c5136), with its messages as the overflow. A buffered send, a probe and a receive cost about 0.5 µs more than
a ring at 7 peers, which would be a third of a round at 31. MPI's own shared memory still carries everything with `--no-shared-memory`.

## Whole runs

The microcircuit at `--scale 0.25` for 3 s on 8 cores, `--exchange direct --no-replan`, in seconds a biological second. Other
work shared the cores, so the variants took turns, and the best run says most. All digests are equal.

| at 98c5136, nine runs | best | median | worst | of 3 s, exchanging |
|---|--:|--:|--:|--:|
| 8 threads | 0.175 | 0.35 | 0.45 | |
| 8 ranks, sockets | 0.365 | 0.59 | 0.75 | 0.43 s |
| 8 ranks, rings | 0.214 | 0.40 | 0.50 | 0.05 s |
| 8 ranks, MPI alone | 0.265 | 0.44 | 0.57 | 0.11 s |
| 8 ranks, MPI and rings | 0.206 | 0.40 | 0.59 | 0.05 s |

The rank's loop was patched to call `send_all` for these. An earlier, quieter set of five at 1ce7408 had medians of 0.187 for threads, 0.46 for
sockets and 0.217 for rings. With compilers on all the cores, ranks took twice as long as threads or more, whatever carried their frames.

**No gain for 1,000 ranks on 8 cores.** halvard-small for 100 ms with `--placement area` took 9.7, 10.2 and 15.7 s with rings, and 10.0, 10.4
and 12.7 s without. Presumably nearly every frame finds its receiver asleep, and so costs a system call all the same. In mid-run all
rings together held under 80 MB.

## The path of a frame

`round 32 8` times a rank with 31 peers and no engine. In µs a round, the median of nine runs and the worst:

| | publish and send | receive | horizon and progress, each time |
|---|--:|--:|--:|
| rings, e7834b6 | 5.4 (7.2) | 4.5 (4.9) | 0.87 |
| 69cf5b4 | 4.0 (4.2) | 3.2 (3.3) | 0.06 |
| not kept: with all headers loaded first, to overlap the misses | 4.0 (4.5) | 3.0 (3.2) | 0.06 |
| that, with `send` for each frame in place of `send_all` | 6.1 (6.7) | 3.1 (3.4) | 0.06 |

`send_all` fills all rings and then passes one fence. We expected that alone to halve the cost of sending, and it gained nothing: while frames
were held together, each took an allocation of its own. It paid once they shared one. `Slowest` keeps the least progress of a set of channels,
which used to be recomputed for each population after each frame.

## Spinning when a core is taken

With one busy loop beside the 8 ranks, they took 8 times as long as 8 threads did. Two ranks land on one core, and each spins
for its full 500 µs while the other waits to run. The best run, the median and the worst:

| while it spins, a rank | light other work, 11 runs | one busy loop, 5 runs of 1 s |
|---|--:|--:|
| (8 threads) | 0.17, 0.22, 1.24 | 0.41, 0.41, 1.74 |
| never yields | 0.21, 0.40, 9.58 | 3.35, 3.37, 16.0 |
| always yields | 0.23, 0.34, 0.43 | 0.41, 0.44, 3.36 |
| yields for 20 ms after two spins in a row ran out (767be88) | 0.22, 0.30, 0.61 | 0.46, 0.47, 4.59 |

Always yielding looks good here, but in two quieter sets its median was 0.29 against 0.23, and 0.48 against 0.30, for never yielding. We think
that two ranks which never sleep stay on one core after the other work has gone. Yielding only after 10 or 50 µs was worse still. Going to
sleep as soon as a yield gave the core away took 1.5 s and more beside the busy loop. So a rank yields only on evidence.
