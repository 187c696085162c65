# The rank's loop, and how far it runs ahead

**Decision.** One thread advances, sends, looks for spikes and obeys commands, in strides that last about 40 ms. What this entry says of running ahead
and of memory no longer stands: see [the lead](bugs/a-rank-ran-so-far-ahead-that-no-window-ended.md), which also bounds a stride, and [streaming](streaming-windows.md).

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
less than 64 MiB, and a tenth of its memory. That hides a store's latency, but not a lack of throughput: records are appended one at a time, so a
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

**Memory for what is recorded.** No example records many voltages, so fitting to the examples hid that the estimate left
them out: 10,000 traced neurons were planned at 16 MiB and took 3,778. Counting them was not enough, for two reasons.

- The peak depended on timing. Encoding a sample takes longer than computing it, so raw windows queued for the encoder, up
  to the limit on running ahead: a rank took 6.6 times a window's samples with windows of 100 ms, and 27 times with 2 ms.
  The queue gained nothing, since the encoder sets the pace either way. Now the loop waits until the encoder is free, and a
  rank holds up to six copies of a window's samples.
- A true estimate would only have refused the run, for a window that nobody had asked for. So the default window is
  shortened until the samples take a quarter of the memory. A fixed cap on samples was the alternative, but it would make
  a large model save its whole state more often on machines with room to spare. A `--window` that is given is kept, or refused.

The estimate is now tested through the command, against the kernel's peak for each rank, on generated models. The 30th of
these found another gap: synapses that cannot be drawn are gathered and sorted while they are built, which takes several times
the room that they end in. A list's input was overestimated instead, by a slot of sums for each step of its delay,
though only steps with an event take one.
