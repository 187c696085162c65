# Neurons move without a save

**Decision.** A handover no longer ends a window. The machines write their spikes and samples so far, and the new epoch's record *carries* those parts until the next commit names them.
Kept spikes move with their neurons. A later loss is then [an ordinary recovery](replaying-the-lost-neurons.md), in which the inherited neurons drop their output up to the handover.

**The problem.** [On real machines](a-quarter-of-the-target.md) each move forced a save of 35 s, a loss fell into one, and all went back by 4.5 biological seconds. Machines could join only at commits, which are minutes apart.
Recovery rests on one invariant: a machine's uncommitted output covers just the neurons that it has. A move broke that, and the forced commit restored it.
But the output is a few megabytes, and only the state is large. So it is enough to put the output beyond the reach of a loss.

## The options

Only the last was built.

1. *Hand over only at a commit that is durable.* It is the simplest, but all ranks stand still for the whole save.
2. *Keep the forced save, and recover across it.* The lost machine's earlier neurons would be replayed for their output, and its later ones for their state. That is two sets of neurons and a second kind of heir, and the save stays.
3. *The new owner replays the neurons while the old one goes on.* Nobody would stand still for the transfer. But a joiner replays a whole share no faster than the run makes it, so it would never catch up. The old owner's output is the same problem as before.
4. *A commit without state.* The second promise forbids that, and every reader would have to know of it.
5. **Carry the output in the epoch's record.** Readers and commits are as before. A rollback simply carries nothing.

Our first sketch ended a window without state at the handover. A stop or a script may then ask for a commit at that very step, which would need an empty window, and a handover that is given up would need the ranks to agree on it.
So the window goes on, and the machine only takes a snapshot of its share.

It removed the shares of two epochs at once, the state that waited for the record, and the wait for a failed handover's window. The log's old rule stays, for reading old stores.

## What it costs

- The ranks stand still for one more call on the store, since the parts come before the record.
- A rank that both keeps and gets neurons now waits for them before it rebuilds its engine. Otherwise a loss meanwhile would take the neurons that stay.
- Neurons that are on their way during a loss count as lost. Those of a joiner are dealt out again, or it would replay a whole share by itself.
- A handover waits for a save that is under way. The ranks go on meanwhile.
- A machine that works alone among others now keeps its spikes too.

**A stop has to stay for a recovery.** The simulation stops all machines just as one joins, and the joiner leaves without having heard of its epoch. The forced save used to cover that. Now machines that want to leave take part
in one more epoch, which is closed at once. That also saves the work when a machine dies during a stop's save. A stop gives up after 25 s in which no part was written and no step replayed.

## Machines that come back

With a kill every 15 s among 8 machines, a fresh search at each join moved 70, 11, 55 and 29% of all neurons, and then left three newcomers idle. The plan went from 53 pieces to 267, and its largest machine to 2.2 times the mean.
Now a plan remembers what each lost machine had, and a newcomer gets just that. In 14 losses and returns each join moved 10 to 16%, and restored the first plan.

The aim was to keep 75% of the speed on 16 machines with a fault every 30 s. These are single pairs of runs of `python -m tools.benchmarks.losses` on 32 quiet cores of an AMD EPYC, all with equal digests of spikes and weights.
A killed process is noticed within 0.7 s, and a silent machine would take 2. The first pair's undisturbed run was the slower before any fault, by about 4 s.

| learning network | machines × threads | fault | undisturbed, s | with faults, s | standstill of a loss, s |
|---|---|---|--:|--:|--:|
| 5202, 320,000 neurons, 12 s | 16 × 2 | every 30 s, back after 3 s | 100.4 | 101.8 (99%) | 1.0 to 1.8 |
| 5205, the same | 16 × 2 | the same | 64.0 | 76.2 (84%) | 0.8 and 2.3 |
| 5203, 200,000 neurons, 5 s in one window | 8 × 4 | one, as the only save begins | 15.6 | 18.1 | |
| the same | 8 × 4 | one, in the first build | 16.2 | 13.4 | 1.2 |

A return stopped the run for 0.7 to 0.8 s. The last row shows how much runs vary.

## A move of gigabytes

On 32 real machines the balancer once moved nearly all of 46 GB, and the run stood still for 66 s. We suspected the short timeout of TCP, but under 0.5% was sent again. The busiest link of each machine was busy for only 11 to 33 s.
A sender copied all that left three times before the first byte went, and a receiver decoded whole messages while its links stood.

Now another thread copies the state out a lot at a time, and it travels in small messages. On one busy host, 0.4 GB leave a rank of 4 threads in about 1 s. A whole join took as long as before there, within the noise,
since fresh memory is cheap on that host. Blocks that a move cuts are now taken apart on all threads, which shortened a giver's rebuild from 0.9 to 1.5 s to 0.7 to 0.9. Neither was timed by itself on real machines.

The next real run moved 645,000 of 4 million neurons. Most had arrived within 8 s, but a machine that lost much time to its host was not rid of its 2.3 GB after 10. Then a loss cut the move short, and the replay took 37 s, of which 10 to 13 were work.
**We had taken a loss during a move to be too rare to need the known spikes,** so its heirs went in lock step. Now givers and their keepers hold those spikes until the run is two leads beyond the handover, and send them too.

## The rest of recovery

- **Kept spikes.** A window ends early once half their room is taken. By count, 10 s of 125,000 neurons at 5 Hz take about 27 MB with a keeper's copy, and a machine of 32 GiB has room for 512 MiB.
- **A loss during a build** threw the finished engine away, since the rank looked for commands before it had a computation to keep.
- **Joining two engines** found the sources of its synapses on one thread. For one of 32 machines of 4 million neurons it took 1.3 to 1.7 s, and now 1.0 to 1.1. Building the inherited synapses twice is 0.3 s of that, and stays.

## What is left

- A rank that keeps neurons could build the new ones while they travel, which would save 1 to 2 s of a move.
- `HandoverEstimate` still counts three copies of the moving state at each end. So some moves go through the store that would now fit.
- A loss while a resumed run loads makes those who are still loading build and load again.
- A machine that gives all its neurons away counts as needed until the next commit, so its loss causes a recovery with nothing to replay.
- If all machines are stopped and the leader then dies, nobody takes over, and the window is lost.
- A closed loop still commits once if neurons move in the middle of one of its rounds.
- A commit's times by rank are those of all plans in its window.
