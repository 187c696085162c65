# Saving at the rate of the disk, and seldom

**Decision.** [Pieces still stream through the machine](streaming-windows.md), but through buffers that are used again, and past the page cache. The last state is streamed and not copied.
Windows are spaced by what a save costs, the first one too, and a state that the run's end overtakes is dropped.

**The problem.** 2.7 GB of weights took 4.4 to 6.4 s to commit, on a disk that takes them in 1.3. A short run did that twice.

## The roofline

The disk is the limit, if no single thread needs more than 0.45 s for a GB. We expected the copies to be dear, and thought of shared memory, or of ranks that write for themselves.
**That was wrong.** A copy into the socket or out of it takes about 0.1 s a GB, and the checksum 0.07. What cost was fresh memory. In a virtual machine a page that the host has yet to back takes up to 2 s a GB.

| 1.6 GB in files of 16 MiB, each synced, by 8 threads on a busy host | GB/s | processor s a GB |
|---|--:|--:|
| through the page cache | 0.45 | 2.5 |
| the same, and dropped from it after the sync | 1.5 | 0.42 |
| copied to an aligned buffer, and written directly | 3.0 | 0.17 |

## What each change gained

2.7 GB on a busy host with 16 threads, from the first step of 50 ms to the commit. These are two to four single runs each.

| | s |
|---|--:|
| before | 6.1 to 9.7 |
| direct writes, a streamed last state, frames in huge pages, vectored sends, encoding only just ahead. These were not timed apart | 1.8 to 3.0 |
| frames and aligned buffers from a pool, since clearing huge pages took the receiving thread up to 1.5 s; prefetching in the transposition | 1.5 to 2.2 |
| 8 parts in flight and not 4 | 1.2 to 2.1 |

On 32 quiet cores of an AMD EPYC, `tools/benchmarks/forecasts.py SEED --duration 50 --resume`, for seeds 8401 to 8403:

| | ac3d0dae | now |
|---|--:|--:|
| a save, with the launch and the exit, s | 6.4, 4.4, 4.4 | 1.3, 1.5, 1.4 |
| eight `dd` with direct writes, for as many bytes | | 1.2, 1.4, 1.7 |
| a resume, to its first step | 8.9, 6.5, 6.3 | 2.0, 2.2, 2.0 |
| a fresh build, which other work made quicker | 1.5, 0.8, 1.1 | 0.5, 0.6, 0.5 |
| the rank's peak, GiB | 6.7, 5.9, 5.9 | 4.4, 3.6, 3.6 |

**S3.** Parts were hashed for their signatures on the thread that sends heartbeats. With that moved and the changes above, 1.4 GB went to a local MinIO in 2.3 to 2.9 s, where they took 3.1 to 3.7.
That is 150 MB/s for each of four connections, so a few machines now use up to 16 each. **That last step was not timed on S3.** Eight real machines filled four Ceph servers at 0.43 GB/s.

**Little memory.** For 4 million neurons and `--memory 120GiB`, `plan` foretells 104 to 106 GiB. At a twentieth of both it foretold 4.8 GiB, and a run with two commits took 4.4.

## The size of a commit

The traces of a range's sources were saved again with each chunk of a streamed state. They now come once, with the range's last neuron. [A plan that cuts several areas among all ranks](plans-that-last.md) would still have added up to 35% by count.

- *One table for each rank.* Any reader of some of its neurons would need all of it, and projections with constant delays share no tables anyway.
- *Each source's owner saves its trace.* That is the least, but every path that moves neurons would need a new case.
- **Packing, and a bound.** Only this was built. Differences as varints should take about 8 bytes in place of 16, and a layered layout may add a tenth. With 200,000 neurons on 4 machines a commit was 0.5% larger than on one.
  For 4 million on 32, `plan` foretells at most 7% more than on one, which nobody has measured.

## How far apart

A window used to end after a second, before anything was known of its cost. Now the state's size gives a first cost, and a window lasts 25 times that. None ends unless as long again is left.

**That was too little on real machines.** A million neurons on 8 machines of 8 cores saved for 33 to 38 s at a time, and the store was busy from 21 s to the end, at 161 s. Beside an upload the steps took up to twice as long.
The balancer's move forced another save, and a loss during that one rolled everybody back. So a large state is now on its way for at most a fifth of the time, S3 is taken to give a machine 50 MB/s, and a move is charged with its whole save.
Since a lost machine costs only a replay of its share, a commit insures only against the loss of the whole job.

**No two full saves at the end.** A guess cannot promise that, so a rank that takes its last step drops whatever earlier state is still in its outbox. The share says so, and the leader commits both windows as one.
The rank decides alone, and needs no message. Windows of a fixed length and those before a handover are never joined.

## What is left

- The guess is a floor, even once a quick store has been measured.
- Reading does not overlap with the build. The weights' exponents would pack by about an eighth.
