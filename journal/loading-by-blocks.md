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
