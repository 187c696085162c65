# The rank's loop, and how far it runs ahead

**The problem.** With delays of one step, a round of the loop can take tens of microseconds, and peers wait for each. Yet
the same thread must forward for others, notice orders and hand over windows. All of this was reasoned and built once
(7c47374); no alternative was timed against it.

**Order within a round.** Advance, publish, send; then look at the sockets once without waiting. Only if that does not
move the horizon, deliver what has been heard, which is work that would otherwise come after the wait. Then sleep.

**Strides.** The engine takes as many steps at once as the horizon, the next send and the window's end allow. A rank
without peers would so take a whole window, which may last minutes, deaf to orders and showing no progress. A fixed number
of steps cannot suit both a step of a microsecond and one of ten milliseconds, so the stride doubles and halves towards a
time: 40 ms, or 1 ms if others depend on this rank to forward. A thread that only forwards would be prompter, but would
put a hand-over between threads on the path of every round, and want a core. Strides depend on the clock, and so the
tests' equal digests also check that they change nothing.

**Running ahead of the commits.** Three windows are plenty when a window takes seconds. A small model's window passes in a
few milliseconds, less than a sync or a poll of S3. So a rank may have 16 uncommitted while those of its machine come to
less than 64 MiB. That hides a store's latency, but not a lack of throughput: records are appended one at a time, so a
model whose window is quicker than one append is bound by the store, and wants a longer `--window`. A new epoch throws
away what ran ahead, but that is only much when the store was the limit anyway.

**Saving.** The loop only copies the states. Sorting by population, digests, compression and checksums are done by a second
thread, and writing by the machine.

**What counts as busy.** The balancer moves neurons away from ranks that compute for long. With more ranks than cores, wall
time mostly measures the scheduler. There the phases are scaled to the thread's processor time, read once a window since
that clock needs a system call, and the rest is booked as waiting. With a core for each thread, wall time is kept, because
a machine that is slowed from outside must look slow. So a foreign load is seen only on a machine that is not
oversubscribed. A rank's threads waiting for each other count as update and delivery.

**Memory.** `ranvier plan` adds the process and three windows to the engine's own estimate. The first guess for the process,
7 MiB, was low: an idle rank's resident size is about 9 MiB, of which 7 are the program's pages. Those count in what `plan`
prints for a rank, but not in whether a thousand ranks fit. With that first guess, over 300 ms and without re-planning:

| model and layout | plan, MiB | measured |
|---|---|---|
| microcircuit, 1 rank, stored | 1,768 | 1,795 |
| microcircuit, 8 ranks, stored | 287 | 292 |
| microcircuit, 1 rank, drawn | 57 | 79 |
| halvard-small, 8 ranks, drawn | 15 | 25 |
| halvard-medium, 1 rank, drawn | 1,351 | 1,568 |
| halvard-medium, 16 ranks, drawn | 121 | 136 |

Stored synapses are known in advance. With drawn ones most memory is input on its way, which follows the activity, and
there the estimate was low by 11 to 40%. Buckets keep the room of their busiest moment, so the estimate now takes 2.3 times
their mean contents, and 8 KiB for each projection on each block (`c14b6fc`). A factor of 1.5 alone still left 22%. Both
figures are fitted to the examples, whose 26 cases are now within 9%; a model with far stronger bursts may need more.
