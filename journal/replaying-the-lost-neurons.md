# Survivors keep their work, and replay the lost neurons

**Decision.** After a loss the next epoch starts from the last commit, as it always did. But a survivor does not compute its own neurons again: it publishes the spikes that it has kept.
The lost neurons are dealt out, catch up in a second engine, and join the first. What a survivor has saved of an uncommitted window stays saved. Whatever does not fit this is [a rollback](rollback.md).

**The problem.** With 243 million plastic synapses on four machines, a kill cost 105 s, and a kill every 10 s stopped the run for good. The case for the rollback had assumed that a build takes seconds,
that a window takes one, and that one machine would replay for the lost one. Stored synapses undo the first two, and nothing forces the third.

## Replay, or copies in a peer's memory

`cargo run --release --example copy_or_replay -- MODEL 32 8 10000` times one machine's part in each, while all other neurons fire at random. These are two learning networks of 4 million neurons with
7 billion plastic synapses, once each, on a shared Xeon at a load of 25, built without LTO.

| one of 32 machines, on 8 threads | s | s |
|---|--:|--:|
| building its own neurons | 2.9 | 4.2 |
| a biological second of them | 2.3 | 2.5 |
| **copies:** taking one, of 2.2 GB | 1.5 | 1.4 |
| sending it, within one host | 2.5 | 2.6 |
| going back to it | 0.7 | 1.0 |
| **replay:** building a 31st of a lost share | 0.3 | 0.4 |
| a biological second of that | 0.56 | 0.52 |
| joining it to the machine's own | 1.1 | 1.6 |

A copy every 30 s would stall every run for 5% of its time, though less in memory that it used again. It would take 4.4 GB more on each machine, and a link of 500 MB/s for a seventh of the time, which the commits need.
A loss would then cost 15 s of work on average, and the heirs' build besides. Copies also do nothing for a save that is under way.

Replay keeps about 2 bytes a spike, twice. In a profile of a static run on two machines, none of its functions had more than 0.01% of the samples. Wall times were too noisy there to show a difference.

**A wrong guess.** We expected a 31st of the neurons to take a 31st of the time. They take over a fifth, since an engine pays for each spike that it hears, however few targets it has.
So the plan weighs how many heirs to use. A minute without a commit would cost the large network about 13 s to replay.

## The choices within replay

The others were reasoned about, and not built.

- **No common step.** The leader could collect where each rank stands, and have each channel go on from its receiver's last batch, forwarded ones too. Instead the exchange begins again at the commit, with no change.
  Each rank joins its engines at its own step. The price is that all spikes since the commit travel once more.
- **The sender keeps its spikes, and one keeper has a copy.** Receivers' logs would be as large as all that a rank hears, and would lack the spikes that no other machine needs. The store lacks those that are not recorded.
  The copy only spares the heirs from waiting for each other, so losing it costs time, and nobody has to agree on who has what.
- **One plan for the replay and for what follows.** Helpers could replay for a final owner, but their output would then lie in shares that a second loss takes away. So a survivor only ever gains neurons,
  and a machine's share always covers its neurons over the whole window. If that plan is slow, the balancer changes it later.
- **Shares outlive their epoch.** Otherwise ranks would have to keep their samples, and a save of 40 s would never end under a loss every 30 s. The agreed ends of windows go into the new epoch's record, and the clock of the window runs on.
- **The engines are joined through their saved state,** as in a handover. So the inherited synapses are built twice. Moving whole blocks would save that, but each kind of synapse would need a way to move.
- **A closed loop needs nothing new.** The controller gives its instructions again, the second engine follows them, and the joined engine takes that one's network.

A handover did not always keep what a rank had built: a block was given up if half as many neurons came beside it. Now a block whose synapses have a state stays.

## What the simulation found

| what went wrong | now |
|---|---|
| A keeper that the new plan left idle never sent its copy, and the heirs waited for ever | only working ranks are named as senders |
| Where ranks had no room for their spikes, each machine fell back by itself. With a slow planner, those that had done so overflowed again before the next epoch, and they took turns for ever | if one cannot keep its work, all roll back |
| On a full disk the kept shares took the room that the next commit needed | a full store during a recovery ends it with a rollback |

## What a loss costs

`python -m tools.benchmarks.losses` kills machines that are processes of one host. A *standstill* lasts from the kill until a survivor is beyond the step that any had reached. Each row is one run of a learning network,
and all gave the undisturbed spikes and weights. A killed process is found within 0.9 s, so add up to 2 s for a machine that falls silent.

| machines × threads | neurons | kills | work since the commit, s | standstill, s | the aim, s | host |
|---|--:|---|--:|--:|--:|---|
| 4 × 1, with a rollback for comparison | 100,000 | the first | 10 | 14.3 | | shared, load 35 |
| 4 × 1 | 100,000 | the first | 10 | 3.0 | 11.7 | the same, at the same time |
| 8 × 1 and a spare | 125,000 | one | 25 | 4.6 | 11.3 | shared, load 70 |
| 16 × 2 | 300,000 | one | 20 | 3.3 | 7.7 | an EPYC whose cores were contended |
| 16 × 1 | 160,000 | seven, 30 s apart | 1 to 13 | 0.7 to 1.9 | 5 or more | shared, load 60 |

The aim was 5 s plus twice the lost work over the survivors. One pair of runs had a quiet host: with 16 × 2 and a spare, a kill after 15 s without a commit made a run of 19.3 s take 22.7 s.

The other aim was to keep 75% of the speed on 16 machines that come back, with a fault every 30 s. That was [shown only later](moving-without-a-save.md#machines-that-come-back). The last row took 236 s and its undisturbed twin 252 s, which says only that the load varied more
than the losses cost. Its standstills add up to 4% of its time. The returns look dearer than the losses: each waits for a commit and then asks for another save, and with 1 GiB a machine four of seven went through the store.
Two that came back were left idle by the plan, perhaps because waits are long on an overloaded host. We did not look into that.

## Where a loss's time goes on the target

[Seed 5303](the-whole-target.md#the-second-try) stood still for 25 s, against an aim of 20, and seemed slower afterwards. Its ranks had noted the time of each call of their engines. The loss came 5.6 biological seconds after the start, with no commit.

| | s |
|---|--:|
| noticing the loss, and planning | 2.0 |
| building the inherited neurons, about 10,000 on each of 12 heirs | 0.9 |
| the replay. Eleven heirs computed for 5.7 to 9.5 s, and one for 17 | 18.5 |
| joining the engines | 3.8 |

The slow heir had been as quick as the others before the loss, so no plan could have avoided it. The joins came in two turns: some heirs had stopped 12 steps ahead, and needed spikes from those that were joining.

**The loss did not slow the run.** A biological second took 21.8 s just before it, and 22.5 s in the two after. Most of the machines that all waited for were no heirs. We had compared means over stretches with other rates and other bad hosts.

Two remedies were tried in `copy_or_replay`, changed to inherit a twelfth of a share, on a shared host at a load of 20 to 40. Neither was kept.

| | | |
|---|---|---|
| fewer threads for the replay | 8 take 1.7 and 1.8 s a biological second, 4 take 1.6 and 2.1, and 2 take 2.1 and 2.5 | Of a profile with 8, a third is idle threads, and a sixth looks up each spike's rows and traces. More heirs would shorten neither |
| cutting the joined neurons for more threads | For one, three joins take 1.3 to 1.6 s. For 4 they take 0.9, and for 8, 0.7 to 0.9 | That is 1 s of a loss, and the steps afterwards took up to 3% longer for 4, and up to 19% for 8 |

## What was left

Most of this was [done later](moving-without-a-save.md).

- **A loss before a handover is committed is a rollback,** in which survivors keep only their synapses. With saves of half a minute that is a real exposure, and the first run on real machines met it.
  To close it, kept spikes would have to move with their neurons. The lost machine's earlier neurons would be replayed for their output alone, and those that it had just got without any.
- A machine that works alone keeps no spikes, so it rolls back if a leader that only stood by is lost.
- No window ends early for the sake of the kept spikes. If they pass their bound, a loss before the next commit is a rollback.
- A second loss before the heirs have begun loses the first one's copies, so those heirs take their steps together.
- A window with a recovery is not shown to the balancer, so a spare may get its full share two windows late.
- Part of a join is `SourceTraces::new`, which looks at all rows of the engine on one thread.
- Progress shows the step of the neurons that catch up, so it goes back to the commit for a moment.
