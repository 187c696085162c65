# A new plan takes over from running ranks

**Decision.** For a planned change all ranks stand still at a window's end just ahead. The leader then appends an epoch with a *handover*. Each rank keeps its engine, sends the neurons that leave straight to their
new owners, and goes on while that window is still being saved. Any fault meanwhile leads to an ordinary epoch from the last commit (240ca5d).
Since then a handover [saves no state, and a fault is an ordinary recovery](moving-without-a-save.md).

**The problem.** A new plan cost about 4 s on 32 machines: all state went through the store, every rank was built again, and the unfinished windows were thrown away. The balancer had to be patient, and so hot spots went unfollowed.

**The options.** The third was built.

1. *Stand still, commit, and load the newcomers from the store.* No work is lost, and the log needs nothing new. But the run waits for a whole save, which took 1.3 s for 5M neurons on our Ceph, and 11 s on a slow one.
   It is still used where the machines have no memory for a handover. It also relieved spares, until [that too became a handover](bugs/a-relieved-spare-went-through-the-store.md).
2. *Change the plan inside an epoch*, with the plan in the leader's heartbeat. The log would no longer say who computed a window, and a join needs an epoch anyway.
3. *An epoch that starts ahead of the commit.* Its record keeps `start` at the committed step and adds the step of the handover, and commits keep naming the latest epoch. So the log's checkpoints and its search
   did not change. One rule is new: up to that step, the shares are those of the epoch before.
4. *Append that record while the ranks are still on their way*, which hides the append. A rank may then drop its old links while a peer still needs it to forward, so it needs a farewell on every link, and a rollback for a rank
   that hears too late. Waiting until all stand still makes both needless, for two more calls on the store.

**The record must not queue behind the state.** All machines would begin to upload at the very moment of the append. So the state of that one window waits until the record is seen, unless holding it back would block a rank.

**The neurons use the links of the spikes.** They are the first message from an old owner to a new one, so the same code serves TCP, shared memory and MPI. The engine is rebuilt on another thread meanwhile.
A machine that stands by from then on counts as needed until the new plan's first commit.

## What it costs

On 8 real machines of 8 cores, with Ceph 2 ms away, from the moment that the ranks stand still until they all step again:

| | a move |
|---|---|
| `family.py 14 --neurons 2000000` | 0.24 to 0.26 s |
| halvard-medium with drawn synapses, joins included | 0.04 to 0.23 s |

## On 32 machines it did not pay at first

The cause turned out to be [areas that were split for no good reason](many-machines-measured.md). What follows is what we knew before.

Single runs on one set of uneven machines of 8 cores, 2 ms apart, with default options. A move's time is from the standstill until a rank steps again, and all wait for the slowest.

| | 3914ed5 | 37768e9 or bbaa5f8 | a move: the quickest rank | the slowest |
|---|--:|--:|--:|--:|
| `family.py 9119 --neurons 6000000`, 10 s, with hot spots | 46.7 s | 47.4 s | 0.04 to 0.47 s | |
| seed 9109, the same: how far it got in 70 s | 4.6 s | 4.7 s | 0.22 to 0.34 s | 1.6 to 1.8 s, and once 4.4 |
| halvard-full, 3 s | 61.0 s | 73.0 s | 0.2 s | 0.5 s |

The aim was 1.5 times as fast, and no slower for the lab's model. Both are **missed**. The ranks wait for 40 to 55% of the time, also where the busiest computes for only 1.2 times the mean.
So most of the waiting is for the network and for passing slowness, which no move cures. The lab's model moved five times for nothing, while 3914ed5 changed its plan once, to 24 machines.
Seed 9109 has `fixed_outdegree`, whose tiles are slow to build, and that is probably what its moves cost.
