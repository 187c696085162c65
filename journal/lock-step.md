# Machines in lock step

## What does a round wait for?

**The question,** written before the machines were borrowed. In [a quarter of the target](a-quarter-of-the-target.md) six steps took 8 ms, of which 3.5 were work.
Half of that work should hide a message's way of 1 to 2.5 ms, so they should have taken about 4. Every area of the target spans machines, so no plan avoids this.
Is the rest the network's slow tail, messages that wait for a core behind our own threads, or batches that are too rare? One host has no such network.
Four machines of 8 cores are the fewest on which a rank waits for the slowest of several peers. Their store on two machines can also show what keeps Ceph's processors busy.

`learning.py 4101 --neurons 500000`, about two biological seconds a run, on AMD EPYC with AVX-512. It took 5 core-hours. The runs of a row were minutes apart.

| | s a biological second | of that in the engine, for the first machine |
|---|--:|--:|
| a batch every 3 steps, as planned | 10.2, 6.8, 10.6, 8.6, 10.7 | 3.7 to 4.2 |
| every 2 steps | 9.2, 9.7, 9.3, 10.0 | 4.2 to 5.1 |
| every step | 9.4, 8.9, 9.4, and 24.8 when a host took 31% | 5.0 to 5.8 |
| 7 threads, to leave a core for the messages | 9.6 | 4.2 |
| all threads under `nice`, just before the 6.8 above | 6.8 | 3.8 |

**It is the network's tail.** A round trip of a bare datagram has a median of 1.3 to 4 ms, and one in ten takes twice that. Eight busy loops hardly change it, so our guess about waiting for a core was wrong.
Each round waits for the worst of its messages, which came to about 1.3 mean round trips. Shorter batches hide more of that, and lost it again in the engine: its threads met for each batch.
Of the engine's 3.7 s, only 2.7 were work.

**The store** is bound by its machines' network. Half of their processor time was idle, and most of the rest was the kernel's. Hashing took 6%. Only fewer bytes can help.

## Threads that do not meet for a batch

`Engine::allow` lets the threads go on as far as the received spikes permit, while the rank's own thread collects a batch and sends it. They never go beyond that, so the engine can always come to rest by itself,
and saves, recoveries and edits see no difference. Working further ahead with the synapses between areas would fill the waits too, but weights that have seen later spikes cannot be saved or moved. That was not built.

Four machines of 8 threads as processes of a quiet EPYC with AVX2, each with a slice of every population. Three runs each, in seconds a biological second. The digests were equal.

| a batch every | 100,000 neurons: threads meet | go on | 300,000: meet | go on |
|---|--:|--:|--:|--:|
| 3 steps | 1.11 to 1.24 | 0.85 to 0.91 | 2.40 to 2.80 | 2.38 to 2.83 |
| 2 steps | 1.17 to 1.37 | 0.90 to 0.93 | 2.60 to 3.05 | 2.50 to 2.64 |
| step | 1.35 to 1.43 | 0.91 to 0.96 | 3.47 to 3.62 | 2.52 to 2.96 |

## Shorter batches, and spinning

**The question,** again written first. Now that a short batch is cheap, does it pay on a real network? And is some of the tail the time that a host takes to wake a sleeping virtual core, which spinning would save?
The hosts' load drowned the first comparison, so this time the variants take turns within one run, every 300 steps. It needs the same four machines.

These were EPYCs with AVX2, whose speeds differed by half, with round trips of 1.3 to 2.4 ms. Each figure is the mean of 29 to 44 turns, in seconds a biological second. It took 3 core-hours.

| a batch every | | four machines | two of them, with half the neurons | the other two |
|---|---|--:|--:|--:|
| 3 steps | threads meet for it | 6.9 | 4.8 | 3.8 |
| **3 steps** | **threads go on** | 7.1 | 5.3 | 3.8 |
| 2 steps | | 7.3 | 5.5 | 4.0 |
| step | | 8.0 | 5.5 | 4.3 |
| 2 steps | the engine's threads never sleep | 7.4 | 5.1 | 3.9 |
| 2 steps | nor does the rank's own | 7.4 | 5.3 | 3.8 |
| 2 steps | nor the progress thread | 8.0 | 6.7 | 4.8 |
| 2 steps | the engine's threads sleep after 0.1 ms | 8.3 | 6.8 | 4.9 |
| | the slowest machine's work alone | 4.4 | 3.4 | |

**Nothing gained.** Each further message costs about 40 µs, since the tunnel runs on the same cores, and that outweighs the latency which it hides. Threads that go on gain nothing here either: a rank seldom has the spikes for
more than one batch. We had expected a quarter. They stay for quick networks, where they do gain that. What is left for such machines is less work, and fewer machines that wait for each other.
