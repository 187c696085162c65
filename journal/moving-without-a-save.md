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

