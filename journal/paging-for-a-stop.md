# A stop that lacks memory lets the kernel page

**Decision.** If the machines that are left cannot hold the model, and a stop wants their steps saved, each rank allocates from a heap in a mapped temporary file. It then recovers as after any loss.
That replaces an engine that built its neurons in lots, and gave each lot a turn for every shortest delay.

**The problem.** The test of such a stop ran into its limit of three minutes on a loaded machine, after 541 of 678 ms. It did not hang. Each turn saved, built and loaded a lot, which took 78 ns a synapse
on an idle core, and the test's model needed two turns for every 4 ms. A real model has delays of 0.5 ms and gigabytes of weights, so its stop would have taken days. That was a listed bug.
Any speed-up of the engine makes it worse, since more steps are taken before the stop.

**Options.** The times are for four machines of the test's model, of which three are killed, from the stop to the exit. One run each.

| | | |
|---|---|--:|
| as it was | | 18 s for 768 ms |
| give the test more time | It hides the bug | |
| cheaper turns | A profile put 17% in sorting rows, 26% in loading, 6% in drawing, and 11% in saving and hashing. Even at the speed of a copy, a turn moves all state for each delay: 2,000 times a biological second. Not built | |
| **a mapped file** | A spike touches only its own row, so the disk sees the state about once for each spike of a neuron: 2 to 10 times a biological second | under 3 s for 526 ms |

In that run the file's pages stayed in the kernel's cache. **It has not been timed on a machine that really lacks the memory.** There a row costs a read and a write of the disk.

**How.** `PagedHeap` is the global allocator. While it is closed it adds a load and a comparison to each call of the system's. Open, it serves all blocks with `dlmalloc` from one sparse mapping, so nothing in the engine knows of it.
The file's room is taken as it grows, so a full disk is an error and not a SIGBUS. Five times a second the rank gives up its mapped pages, which stay in the cache: a scheduler that polls the resident size would otherwise end the job.

**What went.** The engine of turns, its files, the search for a number of lots, and the rule that newcomers end the turns and take all steps again: about 600 lines, for 200 new ones.
The neurons that a survivor already has stay in ordinary memory, where they fitted before.

**Tests that changed.** The test above keeps its model, machines and limit, and asks for a paged plan where it asked for a number of lots.
The simulation's test that newcomers end the turns now asks that they cost the stop none of its work.
Another let machines without room for even one lot leave at once with a warning. That cannot happen any more, so it now asks that they begin to page as promptly, and commit their steps.
