# MPI's collectives, or our own patterns?

**Decision.** Spikes travel by our own point-to-point patterns, also under MPI. Its collectives were at most 11% quicker, within the noise,
and would be a second protocol.

**The problem.** A group's exchange is an all-gather, and MPI libraries have tuned theirs for decades. We would lose
much by ignoring that, if it were much faster. But a collective is a second protocol: all members stop at the same
step, none can forward to another group or obey an order while it is inside one, and each epoch needs new communicators,
which all must agree to make before any may leave.

**What was built** (3524fb0, `crates/run/examples/collectives.rs`). The real engine without a store, one thread a rank,
and one group on each sub-communicator. All ways must give the same number of spikes.

- *hub, mesh, butterfly:* our routes and transport. *auto* is the planner's choice among them.
- *allgather:* slots of one size that follow the recent peak, and a second round if one overflows.
- *allgatherv:* the counts, and then the spikes.
- *iallgather:* slots, gathered every half lookahead while the next half is computed.

Seconds a biological second, as median (range), with the ways taken in turn. Open MPI 4.1 in shared memory, on a virtual
machine with 32 cores of an AMD EPYC whose host had other tenants, at 40c46e5.

| | microcircuit, 32 ranks, 5 runs | microcircuit, 4 groups of 8, 3 runs | Brunel, 32 ranks, 5 runs |
|---|---|---|---|
| auto | 1.62 (1.32 to 1.71) | 2.86 (2.83 to 2.87) | 0.198 (0.184 to 0.242) |
| butterfly | 1.44 (1.24 to 1.55) | 2.84 (2.75 to 2.84) | 0.198 (0.190 to 0.202) |
| hub | 1.57 (1.45 to 1.84) | 2.94 (2.93 to 2.97) | 0.211 (0.204 to 0.220) |
| mesh | 1.71 (1.49 to 1.72) | 3.15 (2.95 to 3.17) | 0.225 (0.207 to 0.229) |
| allgather | 1.28 (1.12 to 1.74) | 2.82 (2.70 to 3.27) | 0.196 (0.194 to 0.222) |
| allgatherv | 1.29 (1.14 to 1.61) | 2.80 (2.77 to 2.88) | 0.190 (0.184 to 0.196) |
| iallgather | 1.64 (1.43 to 1.92) | 3.00 (2.90 to 3.04) | 0.254 (0.220 to 0.263) |

The host took the most time from the machine during the first column.

**Decision: our patterns.** The blocking collectives have the best median in every column, by 1% to 11% over the
butterfly, but the ranges overlap in all three. The one collective that would leave a rank free to forward and to obey,
the non-blocking one, is slower than the butterfly everywhere. None of this was measured on a fabric that does collectives in its
switches, where the answer may differ. The program has since been removed, and 27081bd still has it.

**The whole command** (`make bench-mpi`, with 3 s of the microcircuit; the same machine and commit; median and worst of
5; equal digests):

| 32 | to the first step, s | s a biological second | of which exchange | waiting |
|---|---|---|---|---|
| threads | 0.13 | 0.68 (0.70) | | |
| MPI ranks | 0.93 | 0.98 (1.04) | 0.06 | 0.53 |
| TCP ranks | 0.15 | 1.41 (1.64) | 0.29 | 0.73 |

MPI ranks take 1.45 times as long as threads to simulate, and 0.8 s longer to start. Messages are little of the
difference. Most is waiting, presumably for whichever rank is slowest in a round: threads can take over one another's
work, and ranks cannot.
