# What a loss costs

**Decision.** A recovery has two plans. The first is made for catching up, and may use every machine that stands by. The second is made while they replay, and follows by an ordinary handover if the rest of the run repays it.
No window lasts longer than D10 says, whatever was measured and however near the end is.

**The problem.** `plan` foretold 400 to 1,300 s for a loss in a run of 600 s, since the lost regions were cut among their heirs, whose short delays then tied them together for the rest of the run.
[On real machines](where-the-time-goes.md) one heir replayed while 92% of all cores were idle. And a calm run with 0.6 GB a machine went 74 s without a commit, where D10 allows 60.

## The limit

A loss costs the timeout of 2 s, a plan, the heirs' build, and the replay. An engine pays for each spike that it hears, however few targets it has, so heirs do not divide the replay evenly.
These are parts of one area of the large target on 4 threads of a busy Xeon, once each, with the engine of 3e61681d.

| neurons | 1 | 5,000 | 20,000 | 40,000 | 125,000 |
|---|--:|--:|--:|--:|--:|
| the replay, s a biological second | 0.16 | 0.37 | 0.75 | 1.38 | 2.32 |
| building them, s | 0.04 | 0.19 | 0.40 | 1.01 | 1.96 |
| starting their engine again with the same neurons, s | 0.00 | 0.07 | 0.07 | 0.09 | 0.10 |

Take one of 8 working machines of the large target, with 500,000 neurons and 7 GB, lost halfway. The figures are worked out from that table, for 8 threads that are twice as quick as 4.

| heirs | build and replay, s | what follows, for the other 5 biological seconds | in all, with the timeout |
|---|--:|---|--:|
| one idle machine | 27 | nothing | 29 |
| 4 idle machines | 7 | 11 machines in place of 8, at about 0.13 s a biological second for each: 2 s | 11 |
| 12 | 4 | 19 machines: 7 s | 13 |
| 24 | 2 | 31 machines: 15 s or more | 19 |
| 24, and then gathered on one | 2 | 7 GB at 400 MB/s, and a build: 22 s | 26 |

So the limit is about 10 s there, and **a short run with a large state keeps its heirs,** which should be a few. A long run is the opposite. Each further machine costs for hundreds of seconds,
while its share is small and moves in 2 to 4 s. So it replays on all, and gathers. The planner works this out for each loss, from the measured delays. That takes 0.1 to 0.2 s for 32 machines.

## What each change gained

| change | by itself |
|---|---|
| heirs may be many and small | The bound on uneven shares compared the largest with the mean, which slivers lowered. That ruled out more than 7 idle heirs beside 7 survivors. Now only the survivors' shares set the measure |
| two plans, and lost groups that are dealt out uncut | The forecast for the long target on 32 working machines, 2.4 ms apart, fell from 1,300 s to 52. Of those, 38 are the 31 machines that are left. With delays that were measured on test hosts it is 11 s |
| the handover is agreed at the start of the replay | When it was asked for near the end, ranks proposed a step by their speed in the replay, and then took 2.1 s to get there with the slow plan. Now it follows at once |
| known spikes are published up to eight leads ahead | A replay went on by 512 steps for each round of messages. Two heirs took 2.4 and 4.6 s, and now 1.9 and 2.1, of which about 1.8 is their work. For the heirs of a small learning network, 4.4 s became 3.9 |
| a keeper sorts its copy out in one pass | It looked at every spike once for each heir, before any could begin. That was not timed |

`python -m tools.benchmarks.losses MODEL --machines 10 --harshness 4` gave these on ten cores of a busy host, with one window and equal digests. The model is `memory.py 5 --regions 8` for 10 s, with a kill at 7 s.
Eight machines work and two stand by. A killed process is noticed within 0.9 s, so add 1.1 s for a silent machine. The undisturbed runs differ by the engine's gains.

| | undisturbed, s | standstill, s | with the loss, s more |
|---|--:|--:|--:|
| 3e61681d | 21.8 | 5.2 | 8.7 |
| two plans | 20.4 | 3.3 | 7.1 |
| and the early agreement | 14.8, 16.1 | 5.7, 3.7 | 5.2, 1.3 |
| and eight leads | 16.3, 16.2 | 3.3, 3.5 | 3.8, 2.4 |

Where nobody stands by, nothing has changed. Among four machines that learn, a silent one cost 3e61681d 6.5 s of a run of 18, and now costs 7.2 s of 15. The standstills were 5.5 and 5.0 s, once each.

**Wrong guesses.** The old forecast was far worse than the old run, whose balancer mended the plan after 5 s where a machine stood by. We had also meant to restart the survivors' engines beside the replay,
since a join once took a second. The last row of the first table shows that nothing is left to gain there.

## Windows

A window lasted 25 times what a save costs or 5 times what it takes, and the last one up to twice that, with no bound. Now none lasts over 100 s for each GB of the largest machine's state. There are two exceptions,
and D10's bound on the work at risk holds in both. A save that takes longer than that sets the length. And no save begins that the run's end would overtake, since its window would be at risk until then anyway.

**The price.** Ranks that have no room for a copy of their state stand still while it is saved. On a store of 50 MB/s a machine that is now a sixth of their time, where it was 4%.

`plan` took a window to last as long as one save, and gave it only in the model's time, which was read as a commit each second. It now follows the scheduler's rules, and gives the time on the clock.
For four machines of one core with 0.5 GB each it foretold a commit every 31.8 s, and they came after 33.6, 30.9 and 27.9 s. It has to be run on a machine with as many cores as those of the run.

## The last save

The large target's 50.6 GB take 66 s at its store's rate, so only fewer bytes can help. That is 59.5 bits for each weight.

| bits a weight, in small networks of that family | lognormal weights, after 0.3 s | equal weights, after 4 s |
|---|--:|--:|
| as they are stored, with all other state | 56.7 | 55.7 |
| if each column were narrowed by itself | 56.1 | 53.5 |
| with an entropy code for the top 16 bits besides | 54.6 | 52.2 |

Each spike of a source changes the low bits of all its weights, so hardly any weight keeps its first value, and 48 bits or more are noise. The rest of the target's 59.5 is probably the targets' archives and the sources' traces.
Lossless packing could save 4 to 6%, or 3 to 4 s, and was not built. Sections of 1 MiB, which have longer columns, saved 0.7 and 1.7%. They were tried in the commit "Save states in sections of 1 MiB", and taken back.
A save cannot overlap the steps either. A weight is final only after its source's last spike, which at 3 Hz lies in the last third of a second.

One thing did matter. The uploads in flight were shared out by the machines of the launch, so 8 working machines of 32 would have had 32 connections, where 28 had needed 112 to fill the store. They now follow the working machines.
That has not been timed on S3.

## What is left

- The timeout is a fifth of the limit, and the heirs could build while a machine is only suspect.
- An heir that has neurons of its own builds the inherited synapses twice. That was [mended later](the-seconds-of-a-loss.md), when wide heirs were also given up on networks with late messages.
- If no machine stands by, the rest of the run is slower by the lost machine's share. For the long target on 32 that is 10 s or more.
