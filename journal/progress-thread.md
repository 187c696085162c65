# Tracing real rounds, and a thread that moves the spikes

**Decision.** A rank that talks to other machines, or forwards spikes and has cores to spare, leaves its transport to a second thread. [Later](the-whole-target.md), only ranks that forward did.
`--trace` shows every round, and whose frame ended each wait.

**The problem.** We had inferred why ranks waited, and never looked. `--trace` now writes each rank's phases in the format that Perfetto opens, and
names the peer whose frame ended each wait. Naming the peer that was furthest behind when a wait began would have been simpler, but in a round all are
equally far behind, and the lowest rank would always get the blame.

Times are seconds for a biological second of halvard-full on 32 virtual machines, from single runs of 800 ms, as in `planning-for-machines.md`.

## What the first traces showed
We expected the busy area's ranks to prepare while they waited, and then to advance briefly. They did neither.

| a rank of the busy area | advance | prepare | wait |
|---|---|---|---|
| 8 threads, first trace | 4.5 to 5.6 | 0.1 to 0.2 | 4.7 to 5.9 |
| 8 threads, synapses drawn | 3.2 to 3.9 | 0.9 to 1.1 | 5.0 to 5.9 |
| the same after the second fix, on a slower network | 1.6 to 2.7 | 2.4 to 4.1 | 8.8 to 11.4 |
| 1 thread, synapses stored | 2.9 to 3.1 | 0.9 | |
| 1 thread, synapses drawn | 0.2 to 0.7 | 2.5 to 3.0 | |

- **Stored rows cannot be prepared.** A stored row holds all of a source's delays, so it waits for the newest spikes. The engine stored the tiles that
  a rank shared with its neighbour, which is right by processor time and wrong here. A rank that waits for a slow network at every round now draws what has bands.
- **The thread that sends was busy with the next round.** When its own block was done it began to prepare later steps, like any idle thread, and the spikes lay
  ready for up to half a millisecond. It now only helps to finish the present steps.

## A progress thread
A rank forwarded the spikes of others only between its own steps. Now a rank that forwards, or that has a peer on another machine, leaves its
transport to a second thread. The two share the `Exchange` under one lock. The rank reads its horizon and takes the spikes under that same lock, so the horizon
never runs ahead of what the engine has been given.

| | progress thread | inline |
|---|---|---|
| 1 rank of 8 threads | 13.4 | 16.7 |
| 8 ranks of 1 thread, on a slower network | 19.1 to 21.1 | 19.2 |

It wins where it has cores to run on. With a rank on every core it displaces the machine's first rank, which spent a quarter of its time in the queue, so that
rank is now given less work. We kept it there too, since it also answers pings promptly, and the balancer relies on those. Ranks of one machine that neither forward
nor reach out stay inline, where a round can be shorter than the waking of a thread. So do ranks under MPI, whose calls must all come from one thread.

We rejected making the machine's own process the router. It would have needed a port and a place in every route, for the same two extra wakings.

## What gained nothing
We guessed that the progress thread, and the daemon that carries these machines' traffic, waited for a core behind the simulating threads. None of the
remedies went beyond the noise, so none was kept. With 8 ranks of 1 thread, against 21.1:

| | |
|---|---|
| a slice of 100 µs for the progress thread | 19.1 |
| that, and slices of 20 ms for the others | 19.6 |
| the others in the scheduler's idle class | 19.3 |
| long slices, and ranks that spin for 3 ms and so need no waking | 20.3 |
| the idle class, and such spinning | 26.7 |

## A surprise from the store
On 16 machines the commits came four at a time, after the ranks had stopped for 3 s. Two runs shared a store that could take about 135 MB a second, and each machine
saved all its finished windows side by side, so they all ended together. A large window is now saved before the next is begun.

That was not the whole cause. With saves in order, one run on 32 very crowded machines still had its commits 10 to 15 s apart. We could not bring that back on calm ones, even with every core busy.

Twice the store stopped answering altogether. The first time we blamed Ceph's gateway, which frees deleted objects only after two hours, and made `tools/ceph` free them in seconds. The second time we looked:
we had given each member a larger disk file than its machine had room for.
