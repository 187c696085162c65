# Running over MPI without a second program

**Decision.** MPI carries only spikes, and the neurons that move at a handover. The first rank of each node also plays the machine, so the protocol, the plan and the rank's loop are
those of TCP. A loss ends the job, and the next one resumes.

**The problem.** Under MPI the launcher starts every rank, none can be replaced, and the library has no way to sleep
or to say that a peer hangs. We wanted the same protocol, plan and rank loop all the same. The options below were
weighed by reasoning, and only the chosen ones were built (4b1347c and the commit before it). What was measured is in
[collectives.md](collectives.md).

**Who plays the machine.** One machine for the whole job is the least code, but every window would pass through one
process, and the planner would take a thousand nodes for one. So the first rank of each node plays it, and nodes meet
through the store as they do over TCP. A node publishes an address that stands for the job and for itself, so a
machine from another job that joins the same store is found out and not sent to.

**Orders and windows do not go over MPI.** A rank must beat while it builds, so a second thread would have to call MPI.
That takes `MPI_THREAD_MULTIPLE`, which puts locks on the path of every spike, and a thread that polls. A rank that
hung inside MPI could also silence its watcher. Instead the ranks of a node connect to its first by a Unix socket, and
from there on are children like any others, except that nobody can start them again.

**Who watches the watcher.** On one node, a first rank that stops takes the machine with it, and nobody is left to
complain. So the machine beats downwards too, and the second rank listens. Between nodes the protocol already notices
silence, but then waits for ever. It could go on without the silent node, but MPI could not be finalised afterwards.
The job now ends after three more timeouts, which lets a node come back that only the file system held up.

**Buffered sends, and counting them.** `MPI_Isend` was the plan. But a request borrows its buffer, and the `mpi` crate
has no safe way to keep the two together beyond one call, short of leaking the buffer. `MPI_Bsend` returns at once too,
for one more copy, but ends the job when its buffer overflows. An empty synchronous send now and then tells the sender
what has arrived, with no code at the receiver, and that bounds the receiver's queue as well. The test sends more
than the buffer holds to a peer that is not listening.

**Frames go in pieces of 4,000 bytes.** A longer message needs its sender to call MPI again before it can be received,
and the sender may by then be computing or building. 4,096 is Open MPI's limit in shared memory, header included.

**Waiting.** A rank polls and yields, for 2 ms with a core of its own and for 50 us without, and then naps for an
eighth of the time that it has waited. None of these numbers was tuned, nor were the planner's 1 us a message and 5 us
between nodes.

**Several tasks a node without `--transport mpi` are refused.** Each could have been a machine, but ten thousand would
then poll the store. Guessing MPI is no better: `srun` starts it only with the right `--mpi`.

**What surprised us.**

- MPICH's `mpirun` reports 0 for every rank once it has passed on a signal. The same signal sent to the ranks gives 75.
- `srun --mem` outside an allocation sets no variable for its tasks. There, only the cgroup tells the limit.
- The sum that ends a job was first declared without a type, and so was received as 32 bits though sent as 64. The
  crate does not hold the two together, and every test passed. The same slip in the benchmark gave a wrong count.

## Four faults that a review found by reading

Each got a test, which was first run on the old code.

**A stop during a long build exited with 1.** The thread that must finalise MPI was inside the build, and the others gave up
on it after 60 s. Waiting longer would run into the scheduler's SIGKILL. Exiting with 75 without finalising leaves the code to
each launcher's idea of a crash. So under MPI the build has a thread of its own, which a dismissed rank leaves behind. The test
makes a build endless by turning a connection list into a pipe.

**The thread level that MPI grants was ignored.** Less than `MPI_THREAD_FUNNELED` is now refused. The test preloads a wrapper
that makes the real library grant `MPI_THREAD_SINGLE`.

**One slow peer held up the frames to all.** There was one queue and one credit of 8 MiB. Equal shares of the credit would
leave a hub 8 KiB for each of 1,024 ranks, less than one of its frames. Now each peer has a queue and 16 KiB of its own, and
borrows up to 1 MiB from the 8 that are shared. Credit is spent piece by piece, since a whole frame too many for each peer would
not fit MPI's buffer.

That did not pass the test, because we had been wrong above: `MPI_Bsend` does not always return at once. Within a node Open MPI
has a ring of 4 KiB for each pair of processes, and the debugger found the sender waiting inside `MPI_Bsend` for room in it.
`MPI_Isend` would never wait, but it takes `unsafe` code to keep a buffer with its request, and we have none outside the kernels.
So for a peer on the same node the outbox also counts what its messages take of that ring. The test passes in shared memory
and over Open MPI's TCP. Another library or fabric may have such a limit of its own; then a sender waits for a slow peer, which
costs time and nothing else. The extra marks do not show: 2 s of the microcircuit at scale 0.3 on 8 ranks spent 0.11, 0.08 and
0.09 s on the exchange before, and 0.11, 0.09 and 0.09 s after, with the same digest.

**Ranks with different `--from`** were told apart already, since b479547. The test now also has two different parents.
