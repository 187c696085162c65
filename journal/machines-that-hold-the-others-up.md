# One rule for a machine that holds the others up

**Decision.** Machines are charged the time that they cost, against what sound ones would take. They are relieved once that would have paid for the move or has lasted 20 s, if the rest of the run repays the move.
They then get no neurons until they have been quiet for longer. The rule covers slow cores, pauses and late messages alike. It has been revised once, and [the last section](#the-revision) says why.

**The problem.** One machine of four that paused for 1.5 s of every 2 made a run about four times slower, to its end. No pause reached the timeout, so nobody gave it up. The balancer saw a slow machine and gave it less to do,
which does not shorten a pause. It had five special cases for such machines, each with thresholds of its own: the kernel's time in the queue, a speed below 0.65, a watch that spared one machine in eight,
the time that a host had stolen before the launch, and three factors of caution for learnt weights. None applied to four machines, and on 32 real ones three machines that were two to three times slower were never relieved.

## Who is charged

A rank notes, before each wait, which machines' spikes it lacks, and divides the wait among them. Commits and heartbeats carry those sums, so the rule needs no commit.

| the charge of a machine | what was wrong with it |
|---|---|
| the waits that its frame ended, which commits already had | any frame ends a wait, also one that the rank does not need |
| only waits for it alone | two machines that are equally slow are never waited for alone |
| the longest wait for it, less its own longest wait | two machines that pause excuse each other |
| the same, less only what the waiter did not share | a hub is charged the whole latency of the network, and so is a machine of a pool whom a loosely tied one follows |
| **the wait, if it also computed longer, paused or has a poor link; or the median over its partners of the row above** | kept |

The first four were ruled out on paper or in the simulated cluster, and the last two cases are unit tests. Subtracting its own wait in full charged a machine under a CPU quota 9% of the time where it cost 40%, since it is also
stopped while it waits. So that only bounds the charge.

That is the charge for *lateness*, and only the part of a wait counts that longer computing does not explain. *Slowness* is charged from the times for computing: how much sooner the busiest machine
would have been done with sound ones in the place of some. The forecast of what a sound one takes is off by up to 30% for some areas.
Without an allowance for this, a spare replaced a sound machine in a calm simulated run. With the allowance simply subtracted, two stalling machines of 32 were never relieved. So it fades out between 1.3 and 1.6 times the forecast.

## When, and how

A remedy is due when it would have saved its own cost, had it been taken at the best moment in the past. The window in which it would have saved most is left out, so one pause or a slow build moves nothing.

- **A replacement comes first,** a machine that stands by or a `--spare`. The spare becomes a member in the same handover.
- **A smaller share is tried only for plain slowness.** We first let the forecast choose. On real processes it gave a machine that paused a tenth of its share, and the run stayed four times slower.
  Where moves are cheap, doing without a machine at once made steady runs on noisy machines change their plan up to 13 times in 330 s, so there the challengers go first.
- **A dear move must have paid twice,** unless the fault is steady or the machine has stood still. A fault that wandered among 16 simulated machines every 20 to 40 s first cost 6% more than never moving.
  The second price alone changed nothing, since a smaller share was credited with the waiting for all machines that it relieved at all. With each credited only for its own relief, it cost 2%.
- **Probation** lasts at least 30 s, and four times what the machine has cost the run. It begins again whenever the machine pauses. A machine that stands by shows only its pauses, which its own clock notices. Whether it is still slow shows only at work. So the time doubles with each relapse.
  A machine also tells of its own probation, since one that was paused while an epoch was formed came back as a newcomer and got work.
  The quarantine of a machine that fell silent now also waits for that quiet. It is otherwise as it was, since it deals with losses and not with waiting.

## Where the time went, on real processes

The rule itself was the smaller part. These are single runs of 60,000 neurons that learn, on four machines of one core, where one pauses for 1.5 s of every 2.

| change | by itself |
|---|---|
| the rule | decides at 16 s, and the handover is logged at 30 s |
| ranks tell of their effort as soon as they have begun, not after 2 s | the first measurement at 6.5 s, not 10 |
| the balancer may put off its rest while a rank is held up | it had rested for up to 5.6 s between two looks |
| for such a move the ranks stop at once | 1 s from the decision to the log, not 13. They had proposed a step twice as far ahead as the slowest answer takes, and the pauses made the answers slow |
| a machine tells of its effort as soon as it wakes | 9.5 and 11.3 s to the log, against 11.4: within the noise |
| the giver copies its neurons once | the move takes 0.8 s and not 2.1, with the pauses ended. See below |

## What a move is made of

A profile of one giver with 170 MB of learnt weights and three heirs, each on one core, in ms of processor time:

| | before | after |
|---|--:|--:|
| the giver finds the synapses onto the neurons of each lot | 920 | none |
| it copies their state | about 400 | about 250 |
| it encodes, encrypts and sends that | about 400 | about 290 |
| the busiest heir builds the synapses, once all have arrived | 320 | 280 |
| it loads their state | about 150 | about 150 |

The giver had copied a lot at a time, for one receiver, to spare fresh memory. Synapses lie by source, so each lot searched every row of its block again, and on one thread, since a lot is smaller than a block.
Now it makes one copy of all that leaves, on all threads, as a save does. The check for room had always counted three such copies. This has not been timed on real machines, where 54 GB once took 66 s.

## Results

`tools/benchmarks/slow_machine.py`, with four machines of one core and equal digests throughout. Each figure is one run over the same program's calm run, on a host that was busy with other work: calm runs of one model took 15 to 31 s.

| | the calm run, s | pauses for 1.5 s of every 2 | half speed | 3e61681d |
|---|--:|--:|--:|---|
| static, seed 7 | 15 | 1.49 | 1.30 | |
| static, seed 90212 | 23 | 1.36 | 2.45 | 4.61 and 2.10 |
| learning, seed 73201, 6 s | 15 | 1.82 | 1.67 | about 4, and 1.5 to 1.7 |
| learning, seed 88117, 15 s | 36 | 1.59 | 1.42 | |

The aims were 1.6 and 1.3. **The first is met except in the shortest run that learns, and the second only once.** The learning rows were taken before a machine that pauses had to pay for only one move.

- A machine that was stopped for 20 ms of every 40 cost 1.53 times. It got a smaller share at 2.5 s and stood by from 6.7 s.
- With 3 ms added to one machine's messages from the fourth second on, the first learning model took 22 s, and 41 with 3e61681d. That machine stood by from the middle of the run.
- Under a cloud's recorded delays, on 8 test hosts with a harshness of 4, one short run that learns moved nothing.
- With a `--spare`, it took a bad machine's place at about 11 s. The times of those runs were lost in the host's noise.

## What stands in the way

- **The first 5 to 13 s.** Efforts reach the leader once a second, the worst window is left out, and then the move has to be earned. The move itself now takes about a second. So the cost is a fixed one, and falls with the length of the run.
- **A smaller share does not give what the forecast says** to a machine whose core has a rival, which stalls it for milliseconds. In the run of 2.45 times it got two smaller shares and stood by only at 24 s.
  Such a machine now stands by at once, which costs one of four machines 1.33 times at best.
- **Runs without a fault can still move.** One calm run that learns moved once while the host was busy. Seed 90211, whose own activity makes its steps many times slower, moved four times in 280 s. Neither was timed against `--no-replan`.
- **A late machine behind a hub, or with only one partner,** is charged only if it also computes for longer, pauses, or has a poor link by its pings.
- A machine that leads goes on leading while it stands by, and its pauses still delay commits.

## The revision

On real machines the first form of the rule relieved nobody who should have been, and the balancer made moves that did not pay. It also missed three deadlines of the balancer before it. The bugs are
[a slow majority](bugs/most-machines-were-slow-and-none-was-relieved.md), [a steady fault](bugs/a-steady-fault-waited-for-a-minute.md), [a machine that pauses alone](bugs/a-machine-that-paused-alone-was-kept.md)
and [the price of a move](bugs/moves-cost-more-than-they-saved.md).

| | before | now |
|---|---|---|
| a sound machine is | the median one | the one at the lower quartile |
| slowness is known by | the waits for each machine | the times for computing, for a set of machines at once |
| machines relieved at once | at most 4 | any number, of which four sets are weighed |
| grounds for a move | the cost so far | that, or 20 s of a fault in most windows |
| the forecast may be off by | 1.3 | 1.3 for the first grounds, 1.1 for the second, and nothing for a machine that pauses or queues for its cores |
| a move costs | two forecasts of its own, without the handover | the forecast that recoveries use |

Renting or buying cannot meet the old deadlines: two machines that cost a fifth of the time have cost 5 s after 25, and the move takes 7 or more. So the second grounds are needed, and one rule did not do.

**What was tried,** in the simulated cluster. The calm runs are 40 of 150 s, with 10 networks, static and learning, a scatter of 8 and 25% and four spares.

| | calm runs that called a spare | also |
|---|--:|---|
| one allowance of 1.15, for both grounds | 9 | a noisy run changed its plan 23 times in 330 s |
| 1.3 for the cost, and 1.1 for 20 s of it | 13 | summing each window's excess only adds noise up. One run replaced all four of its machines |
| a steady machine must be at fault in three windows of four | 6 | a machine with a hot spot was replaced |
| the allowance grows with a machine's work, up to 1.3 | 6 | a wandering fault cost 6% more than never moving, since a spell of 40 s passed for 50 |
| three of four in both halves of the time (kept) | not counted again | it cost 3% |

- Of those last six, two had a scatter of 8%, and both had static synapses and 3 areas. One plan cannot tell an area that is dearer than forecast from a slow machine.
- Letting machines that stand by replace a slow one before the challengers had their turn made a noisy run move 4 times in its last 150 s, where 2 are allowed. So that is done only for a steady fault.
- The same backoff for a machine that relapses made 33 moves in 3,000 s, where 20 are allowed.
- When the challengers have earned their move, a relief that has earned 0.3 of its price goes in its place. Otherwise a smaller share would hide the fault, and the spare would never be called.

**On real processes,** each with a core of its own, on a host with a load of 80 to 120 on 32 cores. Each is one run. Another program takes a share of some cores, and there is a spare for each.

| slow machines | share taken | before: relieved, and the speed afterwards | now |
|---|---|---|---|
| 2 of 3 | half | not in 45 s, 0.63 | 5 s, 0.81 |
| 1 of 3 | a quarter | not in 45 s, 0.76 | 16 s, 0.82 |
| 2 of 3 | a quarter | not in 45 s, 0.85 | 12 s, 0.87 |
| 2 of 3, with learning | a quarter | not in 45 s, 0.73 | 18 s, 0.91 |

A machine of three that computed alone and paused for 1.5 s of every 2 was relieved in 4 s, in three runs of three. Before, it was not in 40 s, in two of two.

`slow_machine.py` says little on such a host: calm runs of one model that learns took 86 to 122 s. Over each program's calm run, a machine that pauses cost 1.32 times before and 1.35 now, and one at half speed 1.67 and 1.30.
In seconds the new runs were no quicker: 124 and 164, and 156 and 158. So **neither aim, 1.5 and 1.25, is shown to be met,** and the second cannot be while such a machine stands by.
The one that paused was relieved at 17 s where it had been at 10, since the price of a move had risen. A machine that pauses therefore only has to cost the measured part of that price, which was not timed again.
The revision has not run on real machines.

**Still open.**

- Slow machines that hold the whole of some areas, with no queue for their cores to show, partly pass for dear neurons. Three of four at 0.75 with static synapses kept their neurons, at 1.28 times the time.
- The tests run with one seed of the simulated noise. Ten of them were run with four more, and 4 of those 40 failed. Twice, three slow machines of four got only two spares within 45 s, and the run took 1.2 times as long.
  Once, machines at half speed were not all replaced by one move in 6 s, and once a noisy run moved three times where two are allowed. The three old deadlines held with all four.
- A spare is not sent back when the machine that it replaced has served its probation. That would be a move which gains no time.
- The test that machines with stolen cores stand by from the start went with that measurement, and [the measured delays](planning-by-the-tail.md) cover only part of it.
