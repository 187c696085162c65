# A rank loads whole blocks

**Decision.** A rank gathers saved state in the room that it has for a snapshot. Its engine joins each block's sections, and loads the blocks side by side.

**The problem.** Plastic synapses lie by source and are saved by target, in sections of 256 KiB. Each section searched all rows of its block, so a resume grew with the square of the network, in one thread.

**The options.** Larger sections would make every machine fetch more than its own neurons. Larger batches from the machine would take memory that the plan does not count.
The snapshot's room is counted already, and is unused until the first commit. Half of it holds what has come, and half the joined copies.

**Measured.** 100,000 neurons with 251 million synapses and 1.3 GiB of state, in a directory. These are single launches on a machine with more busy threads than cores.

| time to the first step | fresh | resumed |
|---|---|---|
| before, 8 threads | 5.4 s | 71 and 86 s |
| now, 8 threads | 3.6 s | 9.5 s |
| now, 2 ranks of 4 threads with `--memory 3GiB` | 6.5 s | 15.1 s |

Joining and gathering were not timed apart. `plan` foretold the state within 1%, but a recovery of 5.2 s. It has no term for putting the weights in their places, and none was fitted on so busy a machine.
Reading and loading also take turns, since the rank reads no command while its engine loads.

## Four parts at a time, and not one

The whole learning target resumed on 24 real machines, and took 90 s to load 50 GB. A reader got the same bytes from that store in 30 s.
A machine loaded as many parts as it may write at once, and among 16 or more machines that is four. Two batches share those, and each part counts twice, since its doubles are widened. So it fetched one part at a time.

Loading now has the 16 parts of a lone machine, whose memory the plan always counted. That makes four in a batch, on a machine with 25 GiB or more.

These are three turns on a busy host, from the epoch to the first step, with 0.9 GB on a local Ceph. For the lone machine `--memory` chose the batch.

| s | one part at a time | four |
|---|---|---|
| one machine | 9.2, 9.3, 8.8 | 3.6, 4.2, 4.0 |
| 16 machines as processes, with about four parts each; the first column is cdfb434c | 1.7, 1.7, 1.9 | 1.5, 2.0, 1.6 |

So one machine loads 2.3 times as fast. Sixteen on one host gain nothing, probably since that Ceph is then the limit. **It has not run on real machines.**
