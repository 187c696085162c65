# A core for each thread

**The question,** written before the machines were borrowed. In the large target a rank's eight threads ran for less than half of the time that it spent in its engine, and stood in the kernel's queues for 0.6 of every 2.1 s in which they were awake.
What do the threads do within one batch of steps, and what makes all of them work? One host has neither the tunnels nor the hosts that are slow to wake a core. Six machines of 8 cores are enough to cut an area as the target does.

**Decision.** Where [the cores are kept awake](cores-that-stay-awake.md), the spinners offer their core in every turn of their loop, and each of the engine's threads stays on a core of its own. Together that makes the steps 1.4 times as quick on six machines. One core gets no spinner, which gains another eighth on 28.

## How we knew

`/proc/*/task/*/schedstat` gave the time in the queues. A profile at 10 kHz, drawn as one line for each core, then showed the cause: in the middle of a batch, one core ran its spinner for 4 ms while the engine's thread stood in its queue with a block in hand.
The idle class has a small weight and no strict priority. When a thread with work has had more than its share, the scheduler (EEVDF, in Linux 6.18 and 7.3) picks the spinner, and nothing ends that turn before the next tick.
It picks anew whenever the tunnel or a kernel worker has interrupted the thread, which is thousands of times a second.

The clue was one machine of the six whose host was quiet, so that it had no spinners. Its threads ran for 97% of their time awake, and those of the others for 81%.

Waiting in a queue did more harm: the engine took it for another program on its cores, and worked with 6 or 7 threads for much of the time.

## The options

The variants took turns of 3 s within one run, three or four times each. The figures are seconds a biological second, on Zen 4, with a release build of 8f37f271. It took 8 core-hours.
The first model is `learning.py 231098 --neurons 860000` with four areas, one of them hot, and the second `memory.py 190138 --regions 24`.

| | learning | again | regions |
|---|--:|--:|--:|
| as it was | 15.3 to 16.8 | 15.3 to 18.4 | 1.2 to 1.3 |
| only pinned threads | 13.4 to 15.3 | | |
| only spinners that yield | 13.7 to 14.7 | | |
| **both** | 11.0 to 11.8 | 10.9 to 12.3 | 0.9 to 1.0 |
| both, but the rank's own thread is not pinned | | 11.9 to 12.7 | 1.0 to 1.1 |
| both, and threads spin for 0.3 or 3 ms before they sleep | 11.8 to 12.3 | 11.3 to 11.7 | 0.9 to 1.0 |
| no spinners, and pinned threads that never sleep | 11.3 to 12.4 | | 0.9 to 1.0 |

Threads that never sleep are as quick, and would need no spinners. But they are not of the idle class, so they would take cores from the user's other programs.

The rank's own thread starts others between its calls of the engine, such as the pool that builds. Those would inherit its one core. So it is pinned only within a call, for three system calls a batch.
With fewer threads than cores nothing is pinned: two runs on one machine would otherwise crowd onto its first cores.

## One core without a spinner

At full size the large target gained far less than that. Every machine with spinners lost the same quarter of a core to its host, and that is about what its tunnel costs.
Our guess is that a virtual machine has a quota of 8 cores, which must also cover its host's work on its network, so that the whole machine is held back when all 8 spin. We cannot see the hosts, so only the remedy is measured.

These are eight turns of 2 s each, in the large target on 28 machines, with pinned threads in all of them. The model's busy area changes meanwhile, so compare within a column.

| s a biological second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | mean | cores stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 spinners | 11.9 | 11.4 | 13.4 | 15.1 | 13.2 | 13.8 | 15.7 | 17.2 | 14.0 | 0.28 |
| **7** | 9.8 | 10.1 | 9.5 | 13.8 | 11.8 | 14.4 | 13.8 | 14.7 | 12.2 | 0.14 |
| none | 9.1 | 9.3 | 8.7 | 10.1 | 12.0 | 15.2 | 14.6 | 12.8 | 11.5 | 0.30 |

A run before it, on 24 machines, agreed: 13.0, 10.8 and 11.7 in three turns each.
On these calm hosts pinned threads do as well without any spinner. The spinners stay for hosts that take up to 4 of 8 cores from a machine that sleeps, where they [halved the time](cores-that-stay-awake.md). We met no such cluster this time, so seven against eight is not measured there.
The same turns for the long target were lost to a mistake in our script.

## What did not help

These took turns in the large target itself, on 28 working machines, where the steps took 16.8 to 18.2 s as they were.

| | s a biological second |
|---|--:|
| time slices of 0.1 ms for the engine's threads | 15.8 to 17.6 |
| the same for the rank's own thread | 16.0 to 18.2 |
| the rank's own thread in the real-time class | 16.6 to 20.2 |
| the engine's threads at `nice` 15 | 20.0 to 21.9 |
| pinned threads | 15.1 to 16.8 |

On the six machines, threads that spin for 10 ms without being pinned took 19 to 22 s against 16, and ignoring the queues when choosing the number of threads changed nothing by itself.

## What we had got wrong

- We first suspected that the engine kept the tunnel's process from its core. That process waited for 7 µs a waking, in every variant.
- We had written that any other thread takes a spinner's core at once.
