# Where the seconds of a loss go

**Decision.** The lost neurons go to a few heirs that can keep them, so no move follows. In the replay each block hears the known spikes and waits for no other. At the join the blocks move as they are.

**The problem.** A loss cost the long target 11 to 19 s where noticing it takes 2, and the large one stood still for 19 to 35 s. We had blamed the replay and the move after it.

## The timeline

These are two runs of 8f37f271 on 32 machines of 8 cores with an S3 store, from the machines' events and the ranks' traces. Nothing was committed before either loss.

| s | long, 5 biological s behind, 3 idle heirs | large, 4 behind, 28 heirs | the limit |
|---|--:|--:|---|
| noticing the loss | 1.9 | 2.0 | the timeout |
| the plan and its record | 0.1 | 0.4 | |
| until the last machine has read that | 0.6 | 1.2 | one call on the store |
| building, links and the keeper's copy | 0.15 | 0.6 | |
| the replay | 2.5 | about 7 | 0.15 and 0.6: the lost work on all cores |
| joining the engines | none | about 4 | |
| **the standstill** | **5.3** | **15.3** | |
| the slower steps afterwards | none | **66** | 4% of the rest |

The large run has no traces of these seconds, so its rows after the third are read off one machine's progress.

**The largest cost came after the standstill.** The heirs [tied most machines together](bugs/a-loss-tied-most-machines-together.md), and one of them was [a machine that had stood by for being late](bugs/a-late-machine-inherited-neurons.md).
Spreading had not even paid in the replay: the lost machine had taken 14 to 20 s for those steps, and 28 heirs took 7. A sliver pays for every spike that it hears, and all wait for the slowest of many.

## What each change gained

| change | by itself |
|---|---|
| few ties, and no late heir | With the costs from the large run's log, the forecast of the steps after that loss falls from 1.43 to 1.05 times those before. The first was 1.8 in fact |
| blocks move whole at the join | See the next table. On four machines of 3 threads with 60,000 neurons that learn, the joins took 0.9 to 1.1 s, and now 0.05 to 0.08 |
| the replay hears the known spikes | See the table after it |
| the dealings are judged on all cores | The first plan after a loss in the large target took 0.67 s, and then 0.16, on a busy host. With the further dealings for few ties it takes 0.05 to 0.4 s |
| a move counts 2 s where delays are measured | One on the real machines stood still for 2.7 s, of which 0.7 was the agreement that a recovery makes early. With 1 s the long target chose 23 heirs and a move when 8 s behind. Now it takes 4 heirs and no move |

### The join

An heir saved the inherited neurons, built their synapses again in its own engine, and loaded them. That was one or two new blocks, so most threads were idle.
And heirs wait at different steps. One that stands further on needs spikes from those that are joining, so they take turns. Among ten test hosts, joins of 0.1 s each were spread over 0.7 s.

| an engine of 4 threads | inherits | saving, building and loading, s | moving the blocks, s |
|---|--:|--:|--:|
| 135,000 neurons of the large target | 30,000 | 2.10, 2.34 | 0.06, 0.06 |
| the same | 4,600 | 0.47, 0.55 | 0.09, 0.17 |
| 17,000 of the long target | 7,600 | 0.15, 0.19 | 0.01, 0.02 |

What is left is the restart of the engine, which takes 0.05 s with no new neuron. The steps afterwards took as long as with new blocks, within the noise.
But [small blocks have cost up to 19%](replaying-the-lost-neurons.md#where-a-losss-time-goes-on-the-target) for the rest of a run. So the layout weighs its estimate of that against the pause, and cuts them anew if that is less.

We thought of three other ways, and built none. Building the joined engine beside the replay needs both in memory, and a way back after a second loss. Joining at one common step needs two engines that step side by side.
Cutting the new blocks for more threads had been tried, and gained half of the pause.

### The replay

An heir knows what its neurons are going to fire, but its blocks still waited for each other's spikes every few steps. Now they read the known ones, and go 256 steps at a time. What they do fire is still compared with those.

| ms for the steps: the median, and the range | 4 threads with cores of their own, 5 times | 8 threads on a host at a load of 80, 7 times |
|---|--:|--:|
| a region of the long target with 7,600 neurons, for 1 s | 289 (276 to 341) → 262 (249 to 298) | 2,251 (1,319 to 2,876) → 1,731 (1,194 to 2,422) |
| one with 3,500 | 182 (152 to 183) → 170 (147 to 174) | 1,256 (778 to 1,543) → 935 (775 to 2,296) |
| 27,000 neurons of the large target, for 0.2 s | 112 (85 to 122) → 112 (100 to 117) | 795 (508 to 1,609) → 515 (404 to 941) |

**A wrong guess.** We expected a third, which was the share of idle threads in an old profile. On quiet cores it is a tenth at most. It is a quarter where threads lose their cores, as they do on the targets' machines.

## On real machines again

One run of each target had all of these changes, and others' too.

| | behind, biological s | until the plan, s | from there to the next step, s | the steps afterwards |
|---|--:|--:|--:|---|
| large | 2.3 | 1.9 | 4 | as quick as before |
| long | 7.2 | 1.9 | 4 | |

**In the long run one idle machine replayed all of the lost regions,** for 3.7 s, while 27 waited. Uncut regions were dealt by the heirs' loads, so the one without any got them all.
Now the planner also tries dealing them evenly. In `a_single_machine_that_stands_by_does_not_replay_several_small_areas_by_itself` that halves the largest share. It should save that run about 2 s, and has not been timed on real machines.

## What stands in the way

- **The replay uses 3 to 6 machines of 31.** More would have to give their neurons back, and a move costs 2 s on this store, which is all that they would save in a run of 10 s. Helpers that replay within the epoch and send the state to its owner
  would need no record. We worked out 0.6 s in place of about 1.5 for the long target, for a second kind of rank with routes of its own. It was not built.
- **Machines read the new record up to 1.2 s apart.** In a large run that takes two or three calls in a row, on one object that all want at once.
- **Where no punctual machine stands by,** the heirs have up to a third more work for the rest of the run.
- A replay goes on by at most 4,608 steps for each round of messages. With few heirs the slowest computed for 98% of the time, so that holds up only the many heirs of a loss in the last save, which the uploads hide.

**Tests.** `crates/engine/tests/engine/replaying.rs` replays and joins random models under random splits. `small_blocks_that_learn_move_whole_unless_many_steps_are_left` counts the blocks that stay.
