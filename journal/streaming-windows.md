# Output streams through the machine, in pieces

**Decision.** A rank hands over its spikes and samples whenever they fill a piece of 4 MiB, and its state in pieces too. Its machine packs them into parts of up to 16 MiB and writes up to four at a
time, or [fewer to a slow store](limiting-uploads.md). Each stage takes more only when it has room. A rank copies all its state at once if half its spare memory holds that, and otherwise stands still while it streams (240ca5d).

**The problem.** A window passed whole through five places, and six copies of it were budgeted. With 20M neurons a run took three times the memory of one with a single commit. With 100M a
rank spent 5.5 s on one frame and was taken for dead. Plastic weights are a thousand times larger.

**Who writes.** A rank could write its own parts, which saves three copies. But a thousand ranks would write two thousand files a window, each with a client of its own, and a commit would grow with the
ranks. The tiny sections of many ranks could not be joined, and the writer would be outside the seeded simulation. So the machine writes. Only this was built.

**Backpressure.** Heartbeats share the socket with pieces, so a parent cannot simply stop reading. Each process may have two pieces that its parent has not passed on. A credit in bytes for each rank, from end to end, was
the first idea: with a thousand ranks each credit is smaller than a part, and one busy rank among idle ones would have got a file for every piece.

**A copy, or no copy.** Without a copy of the state, a slow store is a slow run. With one, a state of 100 GB does not fit a machine of 128. So the copy is as large as there is room for,
and the window's length follows the stall that is left. Forking the rank, so that the kernel copies only what changes, gains nothing: every page of state changes in every step.

**The way back.** A machine reads 64 MiB at a time, and reads on once its ranks have taken in all but the last lot. The ranks build meanwhile. A reader of spikes takes up each part of a long
window only when it gets to its first step. A machine of a cluster keeps the state that it saved last, up to 5% of its memory, so after a loss it fetches only what the lost machine had.

**Slow is not hung.** A call on the store was given up after 16 s. With 32 machines on a store of 30 MB/s, a part takes longer than that, and all would have begun again together. A transfer
now gets a second more for each 250 kB, as the S3 client already gave it. `status` still names the store after 16 s.

**The format.** A share is now a list of parts, and a part has its name and its first step. Version 1 is read as a list of one.
