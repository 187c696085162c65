# Where the time of the main job goes

## Before the work on speed

**The question,** written before the machines were borrowed. At full size, with default options and a machine destroyed: how long does each phase of the two targets take on half of the
machines, on nine tenths and on the last, and do the machines compute, send, save or wait meanwhile? One host has neither the memory for the large target nor 32 hosts that are late
independently of each other, so it takes the targets' own 32 machines of 8 cores, and a store of 16 small ones. The seeds were drawn first: 574592 for `learning.py`, and 488271 for `memory.py`.

**How it was measured.** Each machine ran under `tools/benchmarks/record_machine.py`, which times the run's events, samples the kernel's counters four times a second, and sums up `--trace`.
`time_table.py` made the figures from those records, and the store's come from its gateways' logs. The build was 6eb08268, whose engine and planner are those of 3e61681d.
The machines were EPYCs with AVX-512, at least 2 ms apart, and the store was a Ceph of 16 machines of 2 cores with two copies. Each run was made once, and it all took 66 core-hours.
In both runs the plan gave work to 28 machines, and a working one was destroyed at a moment that was drawn beforehand.

| seconds after the launch | large: half | 90% | last | long: half | 90% | last | until the 90%, the cores of a working machine (large; long) |
|---|--:|--:|--:|--:|--:|--:|---|
| the first plan is known | 3.8 | 3.9 | 3.9 | 3.8 | 3.8 | 3.8 | 98%; 99% idle, in some 50 calls on the store, one after the other |
| built, and the first step taken | 7.7 | 7.8 | 7.8 | 4.3 | 4.3 | 4.4 | 20% computing, 24% in the kernel for fresh pages, 54% idle; too short to sample |
| *a machine is destroyed* | | | 76 | | | 9 | 23% computing, 7% kernel, 3% stolen, 67% idle; 27, 5, 2 and 66% |
| the next plan is known | 78.2 | 78.2 | 78.2 | 11.3 | 11.3 | 11.3 | idle for the timeout of 2 s |
| the lost neurons have caught up | 87.8 | 87.9 | 87.9 | 16.9 | 17.0 | 17.0 | 66%; 92% idle. Only the heirs work |
| the last step | 183.6 | 183.6 | 183.6 | 79.3 | 79.3 | 79.3 | 40% computing, 11% kernel, 2% stolen, 46% idle; 18, 5, 3 and 75% |
| the state is uploaded | 240.3 | 250.1 | 252.6 | 86.0 | 86.5 | 87.6 | 96% idle, at 28 to 30 MB/s a machine. None waited for a disk of its own |
| **the last commit** | 253.4 | 253.4 | **253.5** | 88.1 | 88.3 | **88.3** | |
| **the limit** | | | **87** | | | **12** | |
| the target | | | 240, and the aim 150 | | | 25 | |

| during the steps after the loss | large | long |
|---|--:|--:|
| a rank is in its engine | 43% | 19% |
| it encodes, sends and receives spikes | 11% | 3% |
| it waits for spikes | 46% | 76% |
| one such wait: typical, and the slowest 1% | 0.18 and 2.6 ms | 1.0 and 15 ms |
| a read of the log, over the whole run | 4 and 550 ms | 8 and 520 ms |
| a heartbeat's write | 24 and 1,400 ms | 28 and 920 ms |
| a write of 16 MB of state | 1.1 and 4.1 s | 0.9 and 3.5 s |
| the digest of the spikes | `3f678f8e…` | `50b6f968…` |

**How the limit was counted.** It is the sum of four times that cannot overlap, each at the best rate that this hardware has shown.

| seconds | large | long | |
|---|--:|--:|---|
| build | 2 | 0.3 | the cores' busy time in that phase |
| steps | 17 | 2.5 | The longer of two. Work: 2.5 × 10¹¹ and 9 × 10⁹ events at a probe's 10.7 ns on 256 cores take 11 and 0.4 s. Rounds: a message takes 1 ms. The large model must cut its areas, which takes a round every 0.6 ms. The long one need not, and has a round every 4 ms |
| noticing the loss | 2 | 2 | the timeout |
| the last save | 66 | 7.4 | 50.6 and 5.6 GB, at the 0.76 GB/s that this store took while all machines were writing |

**Why the last ones were last.** No phase but the upload has a tail, since the ranks go in lock step: whoever is late makes all wait, in each round.

- In the large run nobody stood out. The five machines that ended most of the others' waits ended 5 to 8% each, against a median of 3%. Four of those had engines 15 to 30% slower than the median, and three lost 0.5 to 1 core to their hosts.
- In the long run three machines ended a third of all waits. Their engines took 22 to 30 s, against a median of 11, and two of them lost 1.4 cores to their hosts. The balancer relieved none of them in 60 s.
- The upload's tail of 2.5 s is the store's: its servers had loads of 4 to 24 on their 2 cores.

**What follows.**

1. The machines mostly wait for each other, so their coordination has to change: fewer and less late machines, no region cut between machines, and relief for a machine that holds the others up.
2. The last save is 28% of the large run, and nearly all of its limit. Only fewer bytes or a quicker store can shorten it. For the long target, the state has to shrink by more than half.
3. The engine comes next. It is what lets a run use fewer machines.
4. The launch takes 3.8 s before anything is computed. That is a sixth of the long target.

`plan` had foretold 195 and 26 s. `--trace` drops the spans of an epoch that ends in a loss, so the second table has only the steps after it.

## After planning by the tail

**The question,** written first. The planner now measures its machines' delays and may leave most of them idle, heirs replay side by side, and a user's rule keeps its traces with its neurons.
One host plays delays back, but no stolen cores and no store. Do the planner's choices win on real machines too, and what is the longest phase then? It takes the same machines and seeds, with the old build beside the new.

The build had the planning by delays (9bdca804), side-by-side heirs, traces with their neurons (3585b16e) and the first two steps of the plastic path, **but still the old balancer.** It was built without link-time optimisation.
These were other machines, and noisier: the worst lost 1.4 to 4.6 cores to their hosts. Each run was made once, and it all took 54 core-hours. All digests are those above. **Neither target is met, and the long one got slower.**

| seconds after the launch | large, with a loss at 103 s: half | 90% | last | long, calm: half | 90% | last | long, calm, 3e61681d: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the first plan is known | 6.5 | 6.5 | 6.5 | 5.9 | 5.9 | 5.9 | 3.5 | 3.5 | 3.5 |
| the first step, at the median | 10.1 | | | 6.5 | | | 4.0 | | |
| the next plan is known | 105.6 | 105.6 | 105.7 | 13.7, and 27.7 | | | | | |
| steps go on | 116.8 | 117.0 | 117.0 | 15.3, and 31.8 | | | | | |
| the last step | 241.2 | 241.2 | 241.2 | 38.2 | 38.2 | 38.2 | 23.7 | 23.7 | 23.7 |
| the state is uploaded | 313.3 | 332.9 | 335.3 | 43.5 | 45.3 | 45.8 | 32.7 | 36.6 | 37.2 |
| **the last commit** | 335.3 | 335.4 | **335.5** | 46.3 | 46.3 | **46.3** | 38.4 | 38.4 | **38.4** |
| the limit, as above but at this store's 0.55 and 0.43 GB/s | | | 113 | | | 10 | | | 16 |
| in the last epoch a rank is in its engine; exchanges; waits | | | 32; 9; 58% | | | 28; 5; 65% | | | 54; 10; 35% |
| one wait: typical, and the slowest 1% | | | 0.25, 4.7 ms | | | 0.75, 14 ms | | | 0.39, 2.9 ms |

The old build did not run the whole large target here. In 40 s from the launch, one after the other, it came to 2,150 ms on 28 machines, and the new one to 2,460 ms on 22.

- **The long run lost about 14 s to the balancer,** if its first pace would have held. The measurement left out the machines whose hosts took most, and the first 4 biological seconds went at 1.8 s each. The old balancer then gave those machines work again, in two moves that stood still for 1.6 and 4 s, and a second took 3.2 s afterwards.
- **Measuring and planning cost 2.4 s,** a tenth of the long target.
- **The smaller state halved the long run's save,** from 13 s to 7.
- **In the large run the measurement missed three bad machines,** which then lost 1.4 to 1.8 cores each. We first took the lack of its notice for a failed measurement, but only the notice had been lost. The engines of those three took 1.4 times the median, and they ended 27% of all waits.
  Messages between idle machines do not show what a host takes from a busy one. `plan` foretold 6.5 s a biological second from that store, and the run took 22.
- The loss cost 14 s, with 4.3 biological seconds to replay. The store was slower than before, and the last save took 94 s.

## With one rule for slow machines

**The question,** written first. The old balancer made the long target slower than the last release. Is that gone with [the one rule](machines-that-hold-the-others-up.md), and with delays that are measured under load?
Only real hosts take cores away in spells, so it takes the same machines and seeds, with both builds in turn. And is the store's rate bound by the hashing that signed uploads ask of its gateways? One host's Ceph shares its cores with the clients, and cannot say.

The build was 997cd109, without link-time optimisation. These were the noisiest machines so far, and it all took 62 core-hours. The long model had the same seed, but stimuli for 600 s, and its spikes were `e29035e3…` in all three runs.
A loss was a `SIGSTOP` of a working machine's processes, followed by their end.

| seconds after the launch, long target | calm | calm, `--no-replan` | with a loss at 13 s | 3e61681d, calm |
|---|--:|--:|--:|--:|
| the leader is known | 2.2 | 3.8 | 3.0 | |
| all machines are known, and the measurement begins | 3.1 | 5.4 | 4.0 | |
| planning begins | 4.0 | 7.6 | 5.4 | |
| the first plan is known | 5.5 | 8.7 | 6.6 | 3.5 |
| new plans | 15.8 | | 13.4, 14.4 and 28.9 | |
| the last step | 32.8 | 32.9 | 41.8 | stopped at 90 s, after 7.3 biological seconds |
| **the last commit** | **40.0** | **41.5** | **47.6** | |
| working machines | 18 | 18 | 18 to 20 | 28 |
| in the last epoch a rank is in its engine; exchanges; waits | 41; 8; 50% | 49; 9; 41% | 41; 7; 49% | |

- **The steps are now four to five times as quick as the old build's on such machines,** and the balancer does no harm. The old build keeps the worst machines at work.
- The launch and the save are a third of the run. That led to [one creator](one-creator.md) and to [packed traces](saving-traces.md), and the waiting to [partitioning by delays](partitioning-by-delays.md).
- **The large target had come to 9.6 biological seconds when we stopped it at 380 s.** It worked on 24 machines, its loss at 85 s cost 10 s, and a save in the middle took 93 s beside the steps. [Its engines were slow](the-engine-on-real-machines.md).
- The store took 4.3 GB from `curl` in 5.8 s without the hash of each body, and in 7.2 s with it. Those are single runs, minutes apart. An [earlier profile](lock-step.md) gave hashing 6% of the store's time, so the hash stays.

## With a smaller state, partitioned regions and the quicker engine

**The question,** written first. Since those runs the launch makes fewer calls, planning takes a sixth of the time, the long target's state is halved, its regions are placed by their delays, and plastic blocks are narrower.
What do both targets and `halvard-full` take now, beside 3e61681d and with a machine really destroyed? And what does a loss cost late in a longer run? It takes the same machines and seeds.

The build was 0c159075 with the engine of 6bc186ea, without link-time optimisation. These were other machines, as noisy as the last. Each run was made once, and it all took 84 core-hours.
The long target's spikes were those of 3e61681d, with and without the loss. **Neither target is met.**

| seconds after the launch | long, calm | long, a loss at 11 s | long, calm, 3e61681d | the limit | large, a machine destroyed at 123 s | the limit |
|---|--:|--:|--:|--:|--:|--:|
| the leader is known | 2.8 | 3.1 | | | | |
| the first plan is known | 5.2 | 5.3 | 4.7 | | 7 | |
| the first step | 5.8 | 5.9 | 5.4 | 0.3 | 10 | 2 |
| steps go on after the loss | | 15.3 | | +2 | 158 | +2 |
| the last step | 30.8 | 37.2 | 75.6 | +2.5 | 337 | +17 |
| **the last commit** | **36.2** | **41.3** | **85.7** | +2.4, or 7 in all | **none by 400,** where we stopped it | +81, or 102 in all |
| working machines | 28, then 27 | 24 to 27 | 30 | | 28, then 24 | |
| state | 1.5 GB | 1.5 GB | 5.6 GB | | 49 GB | |
| in the last epoch a rank is in its engine; exchanges; waits | 42; 7; 50% | 40; 7; 52% | 29; 4; 67% | | | |

The limits are counted as in the first table, at the 0.62 GB/s that this store took from `curl`.

- **The long target takes 0.42 times the old build's time,** and 1.6 times its target with a loss. The loss itself cost about 4 s.
- **The smaller state took the last save from 7 to 9 s down to 4 or 5.** That is the only gain of the three changes that these runs show by itself.
- **The launch gained nothing that shows.** Planning fell from 0.9 s to under 0.2, but the leader was known no sooner, and it still took 1.3 s to hear from all machines. So on this store the rounds count, and not the number of calls.
- **Partitioning lowered the forecast for many machines, so the planner took 24 to 28 in place of 18, and the steps were no quicker:** 25 s, against 24 to 27 on the last machines. A further machine is a further chance of a host's bad spell, which the play does not know.
- **A run of 30 biological seconds took 140 s.** Its loss at 50 s came 26 s after the last saved window, and cost 6 s. But the balancer moved neurons six times, for 1 to 3 s each, and used between 21 and 30 machines. It went at 4 to 6 s a biological second on 25 to 30 of them,
  and at 3 to 4 on 21 or 22. So 600 s in 600 is missed by a factor of three to five, and was not run.
- **`halvard-full` gained nothing.** After 71 s the new build had come to 1.55 biological seconds on 18 to 21 machines, and the old one to 1.58 on 24 to 32. No machine was lost, and the new run was stopped before it had a digest to compare.
- **The large target** went at 19 to 35 s a biological second. Its loss cost 35 s, with 4.7 biological seconds to replay and a move afterwards. A save in the middle took about 95 s beside the steps.
  In the last save the store was so busy that the leader, which stood by, was replaced because it could not use the store. We do not know what that cost. No store's disk was full, and their cores were 50 to 80% busy.

**What stands in the way.** In every run the ranks wait for half of the time, and their engines take two to four times as long as on an idle host. Both come from hosts that take cores away in spells, a few machines at a time.
Two remedies have been tried: choosing machines by their delays, which gives the long target its factor of two, and relieving those that hold the others up, which follows the spells without getting ahead of them.
Not built: computing each slice on two machines, and taking the first batch that comes. A skeleton of that beat the best half of the machines by a tenth, and the large target's hot areas would have half the cores.
The cheapest next step is to put spells into the play, so that it takes fewer machines. It needs runs with a forced number of machines on one cluster, which we have not made.

## The final runs

**The question,** written first. With [the cores kept awake](cores-that-stay-awake.md) and a release build, what do both targets and `halvard-full` take on fresh seeds, with default options and a working machine destroyed?
Are their spikes and weights those of an undisturbed run, and what does 3e61681d take on the same machines? It needs the targets' own 32 machines and the same store. The runs were rehearsed on six test hosts with played-back delays.

The seeds and moments were drawn beforehand: 850715 and 698777 for `memory.py`, with losses after 26 and 15 s; 270081 for `learning.py`, with a loss after 145 s; and a loss after 85 s for `halvard-full`.

The build was 0b5c9b275, with link-time optimisation. It kept the cores of all working machines awake, where later builds leave out those on quiet hosts. The machines were Zen 4, the store was the same 16 small Ceph servers, and it all took 232 core-hours.
Every run that was made is in the tables. A destroyed machine was replaced before the next run.

**The large target was met in the one run that lost a working machine, and missed in another that lost an idle one. The long target is missed, and so are the aims of 150 s and of 600 s in 600.**
Twice the old speed is reached by the long model and by the large one's steps, and not by `halvard-full`.

### The large target

| seconds after the launch | calm | a working machine destroyed at 161 s | an idle machine destroyed at 150 s | 3e61681d, calm | the limit |
|---|--:|--:|--:|--:|--:|
| the first plan is known | 6.3 | 6.6 | 5.5 | 7.4 | |
| the first step | 9.8 | 9.8 | 9.3 | | 2 |
| the last step | 121 | 126, and 182 for the heirs | 189 | 340 | +17, and 2 to notice a loss |
| **the last commit** | **203** | **219** | **276** | none | +80, or 101 in all |
| working machines, at first | 28 | 28 | 28 | 29 | |
| a rank is in its engine; exchanges; waits | 49; 3; 47% | | | | |

- All three runs have the same spikes. The weights of the second are those of the calm one, in 32 digests that cover all plastic synapses. Those of the third were not read.
- **The steps are 2.8 times as quick as the old build's,** and 1.8 times in the worst run. The old build also saved in the middle, as its rules have it do.
  Its last save filled the disks of our store, whose files had grown with the earlier runs, so it has no last commit and no digest. The store was made anew before the calm run.
- **The last save is 40% of the calm run,** at 0.6 GB/s for 48 GB, with the machines idle. It is the store's limit, and 150 s cannot be had on this store with steps above 6 s a biological second.
- **The loss fell into that save,** 16 s later than drawn, since each order to the cluster takes a while. The heirs computed the lost neurons' 10 s again in 19 s, beside the others' uploads, so the loss cost only about 15 s.
  A loss during the steps makes all wait for that replay. Earlier runs paid 10 to 35 s for one, which would put this run on either side of the target.
- **In the third run the machine that we had drawn had been relieved by then,** which is why we made the second. It had held the others up, and all stood still for 22 s while its neurons moved. The steps then took 15 s a biological second, against 11 in the other runs.
  So the hosts of the minute still decide between 200 and 280 s.

### The long target

| seconds after the launch | seed 850715: calm | a loss at 33 s | 3e61681d, calm | seed 698777: calm | a loss at 22 s | the limit |
|---|--:|--:|--:|--:|--:|--:|
| the first plan is known | 5.7 | 5.2 | 4.6 | 5.4 | 7.8 | |
| the first step | 6.3 | 5.6 | 5.4 | 5.9 | 8.4 | 0.3 |
| moves of neurons | none | 11, 23 | none | 14, 24 | 20, 30 | |
| the last step | 23.2 | 32.5, and 39.7 for the heirs | 41.8 | 39.7 | 43.4 | +2.5, and 2 to notice a loss |
| **the last commit** | **29.8** | **40.9** | **59.7** | **44.5** | **49.0** | +2.8, or 8 in all |
| working machines, at first | 18 | 24 | 28 | 18 | 18 | |
| in the last epoch a rank is in its engine; exchanges; waits | 58; 8; 33% | | 44; 6; 48% | 43; 5; 51% | 42; 5; 50% | |

Both losses came 7 s later than drawn. The first fell into the last save, and the second stopped the steps for 10 s, with the move after it. Each seed has the same spikes in all of its runs, and the same weights in those of the new build. The second seed has delays that differ within a region, which makes its events dearer.

- **The calm run is twice as quick as the old build's,** and the steps 2.1 times. Ranks now compute for most of the time.
- **The launch and the last save take 13 s between them,** which leaves 12 for the steps and the loss. The launch is rounds of calls on the store, and then the measurement of delays. The save of 1.7 GB has a tail of 2 to 3 s, in which a few machines wait for slow servers.
  Two remedies were tried on each: [one creator](one-creator.md) and quicker planning, and [a halved state](saving-traces.md) and [traces that stay with their neurons](own-rules.md).
- **The balancer moved neurons in three runs of four,** for 1 to 2 s each, and those were the slower runs. We cannot tell whether it met a bad spell or caused the loss.
- **600 s in 600 is missed** by a factor of 1.7 at the best pace, and 3.4 at the worst. It was not run.

### `halvard-full`

With the seed 391877 it took **285 s** calm, and **322 s** with a working machine destroyed at 81 s. The spikes were the same. That loss stopped the steps for 7 to 10 s, and the rest of the difference is a slower pace and one more move.
The old build was stopped after 50 s, when it had come to 1.3 biological seconds. The new one was there after 41 s. **So it is 1.2 times as fast, where the aim was 2.**
It works on 18 to 24 machines, whose ranks are in their engines for half of the time. Static synapses were not made quicker, and the balancer's moves follow a hot spot.

### What is left

| the largest gap | seconds | what it would take |
|---|--:|---|
| large: steps | 111 for 17 | Half is work at 45 ns an event, on virtual cores of busy hosts. Half is waiting, mostly for the machines of the hot area. [Twins](twins.md) and [other numbers of machines](how-many-machines.md) did not help |
| large: the last save | 82, at its limit | a quicker store |
| long: steps | 17 for 2.5 | The ranks' work alone takes 10 s, in a profile in which no loop has over a tenth |
| long: the launch | 6 for 0.3 | fewer rounds on the store, and building while the delays are measured |

## At the start of the work on the launch, the loss and the slow machines

**The question,** written first. Where does the time of both targets go in 8f37f271, with a working machine lost, and why do 1,024 processes take so much longer than 32?
What rate does the store take from plain uploads, on which the limit of the last save rests? One host has neither the memory nor 32 hosts that are late independently, so it takes the targets' own 32 machines of 8 cores, and the store of 16 small ones.
The seeds were drawn first: 536090 for `learning.py`, and 190138 for `memory.py`.

These were Zen 4, and each run was made once. A loss was a `SIGSTOP` of a working machine's processes, followed by their end. With the experiments on threads it took 108 core-hours.

| seconds after the launch | long, calm: half | 90% | last | long, a loss at 17 s: half | 90% | last | large, a loss at 75 s | until the 90%, the cores of a working machine |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| the first plan is known | 7.3 | 7.3 | 7.4 | 6.4 | 6.4 | 6.5 | 13.6 | 90% idle |
| the first step | 7.8 | 7.8 | 7.9 | 6.9 | | | 18 | |
| a move of neurons ends | 15.1 | 15.2 | 15.2 | 15.5 | | | none | |
| steps go on after the loss | | | | 23.0 | 23.1 | 23.1 | 91 | |
| the last step | 25.3 | 25.3 | 25.3 | 31.0 | 31.0 | 31.0 | 241 | 3% stolen. In the large run the engine had 9 to 25%, and spinners most of the rest |
| the state is uploaded | 30.2 | 32.2 | 32.9 | 35.7 | 37.5 | 39.5 | 43 of 48 GB by 420 s | 97% idle |
| **the last commit** | 34.0 | 34.1 | **34.1** | 40.4 | 40.6 | **40.8** | none by 420, where we stopped it | |
| the limit, at this store's rate | | | 7 | | | 9 | 164 | |
| a rank is in its engine; exchanges; waits | | | 53; 8; 37% | | | 50; 8; 41% | 30; 7; 62% | |
| one wait: typical, and the slowest 1% | | | 0.49, 6.2 ms | | | 0.53, 17 ms | | |

**The store's own rate.** All 32 machines sent 3.2 GB with `curl`, to the 16 gateways in turn.

| bodies of | side by side on each machine | the first machine was done after | the last | GB/s |
|---|--:|--:|--:|--:|
| 16 MB, with their hashes | 4 | 7.6 s | 9.6 s | 0.34 |
| 16 MB | 1 | 6.7 s | 13.9 s | 0.23 |
| 4 MB | 8 | 9.0 s | 11.8 s | 0.27 |

One server had a load of 11 to 15 on its two cores, while most were below 2. Ceph spreads the bytes evenly, so its slowest server sets its rate. The large run's save went at 0.25 GB/s, and at 0.31 at best.

**What the table showed, largest first.**

1. **The loss cost the large run 16 s, and then 66 s more.** The lost neurons were dealt to 14 and 16 machines, which tied 25 of them together by short delays. A biological second took 14 s before and 25 s after, to the end: [the bug](bugs/a-loss-tied-most-machines-together.md).
2. **The save left some machines starving.** The heartbeats of about eight machines lay on the slow server. So [their limit on uploads](limiting-uploads.md) fell to a few hundred kB, while the others kept 64 MB on their way and filled that server's queue.
   After 180 s one had written 0.2 GB, and others their whole 2.2. A quick part should overrule a late heartbeat, but each write includes two reads of the log's last record, and that lay on the slow server too. This is still open.
3. **A rank's threads ran for less than half of its time in the engine:** see [a core for each thread](a-core-for-each-thread.md).
4. **The launch took 6 to 14 s.** Each call on the store cost 45 ms even where the gateway needed 2, which is a delayed acknowledgement, and listings took up to 1.7 s when all machines made them at once.
5. **The balancer moved neurons in both long runs,** stood still for up to 2.7 s, and gained nothing.
6. **`halvard-full`** took 21 s a biological second as 32 processes on 24 machines, and 34 s as 1,024 on 14. The spikes were the same.

**A second question,** written before the next machines were borrowed. Do pinned threads, the new heirs, the shorter launch and the mesh for many ranks gain at full size what they gained on a few machines? What is then the largest gap, while there is time to act on it?

The build was fe941612, on another cluster with a sounder store, and it took 66 core-hours. The long target's spikes were those of the runs above.

| | 8f37f271, above | fe941612 |
|---|--:|--:|
| the first plan is known after, s | 6.4 to 13.6 | 1.6 to 3.5 |
| long, calm | 34.1 | 19.7 |
| long, with a loss | 40.8 | 23.3 |
| large: s a biological second before a loss, and after it | 14, 25 | 16.5, 17 |
| large: the standstill for that loss, s | 16, with 4.0 biological seconds to replay | 6, with 2.3 |

- **The large target's steps had gained nothing,** although a quarter of its machines had gained 1.4 times. That led to [one core without a spinner](a-core-for-each-thread.md#one-core-without-a-spinner).
- Its pace also depends on the plan, which differs from launch to launch with the measured delays. One with 12 machines in a pool took 16.5 s a biological second. One with at most 6 for an area, made for a shorter run, took 11.6.
- **1,024 processes** took 42 s a biological second at 8f37f271 on this cluster, 39 with a mesh between the machines, and 32.5 with `--placement area` on all 32 machines. 32 processes took 19.7.
  We first took the 42 s for a regression, because the other cluster had given 34. Only the old build on the same machines showed that it was none.

## After that work

**The question,** written first. What do both targets and `halvard-full` take now, on fresh seeds, with default options and a working machine really destroyed, and what does 997cd109 take on the same machines? Are the spikes and weights the same?
It needs the targets' own 32 machines and the same store. Six more machines take the places of destroyed ones in later runs, which is cheaper than waiting for new ones.
The seeds and moments were drawn beforehand: 822674 for `learning.py`, with a loss after 59 s; 170133 for `memory.py`, with losses after 9 and 6 s; and 896631 for `halvard-full`, with a loss after 15 s.
That seed of `learning.py` has no delay below 2 ms, which suits many machines. So the seed 536090 from above, with delays from 0.5 ms, runs too.

The build was 803685b8, and both builds had link-time optimisation. The machines were Zen 4, on calmer hosts than those of the runs above, and the store took 0.6 GB/s. It took 128 core-hours. Every run that was made is below, and each was made once.

**The long target is met, with its aim. The large target and its aim of 200 s are met on the fresh seed. The seed with short delays misses the target by 0.2 s, and the aim by 40.**
Both targets with their fresh seeds are within twice the limit or just beyond it: 1.7 and 2.3 times. The aim for 1,024 processes is missed, and `halvard-full` was slower than with 997cd109.

### The large target

| seconds after the launch | seed 822674, a loss at 65 s: half | 90% | last | 997cd109, a loss at 73 s: half | 90% | last | seed 536090, a loss at 69 s: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the first plan is known | 2.6 | 2.6 | 2.6 | 5.7 | 5.8 | 5.8 | 2.4 | 2.5 | 2.5 |
| the first step | 5.2 | 5.3 | 5.3 | 8.3 | 8.5 | | 5.9 | 5.9 | 6.0 |
| the plan after the loss is known | 66.7 | 66.8 | 66.8 | 75.4 | 75.4 | 75.4 | 70.7 | 70.8 | 70.8 |
| steps go on | 81.4 | 81.5 | 81.6 | 87.6 | 87.8 | 87.8 | 76.1 | 76.2 | 76.3 |
| the last step | 88.6 | 88.6 | 88.6 | 105.9 | 105.9 | 105.9 | 150.2 | 150.2 | 150.2 |
| the state is uploaded | 150.3 | 163.9 | 166.1 | 169.7 | 185.3 | 187.0 | 218.2 | 232.2 | 239.3 |
| **the last commit** | 166.6 | 166.7 | **166.7** | 188.7 | 188.8 | **188.8** | 240.1 | 240.2 | **240.2** |
| the limit | | | 96 | | | 96 | | | 101 |
| biological seconds to replay | | | 8.9 | | | 7.9 | | | 4.5 |
| s a biological second, before the loss | | | 6.7 | | | 8.2 | | | 14.0 |
| after it, a rank is in its engine; exchanges; waits | | | 51; 10; 23% | | | 47; 15; 32% | | | 37; 6; 55% |
| one wait: typical, and the slowest 1% | | | 0.42, 15 ms | | | 0.31, 5.2 ms | | | 0.27, 4.9 ms |

The limits are counted as in the first table. With delays from 2 ms, the steps are bound by their work, which takes 12 s. Hosts stole 1 to 2% of the cores, and during the save the cores were 95% idle, at 22 to 24 MB/s a machine.
The two runs of seed 822674 have the same spikes, and the same weights in 16 slices of 1,000 targets each. The other weights were not read. Seed 536090 has no finished run to compare with.
The losses came up to 14 s later than drawn, since each order to the cluster takes a while. The last machines in the save were those whose parts met the busiest servers. No other phase has a tail.

### The long target

| seconds after the launch, for the last machine | seed 170133: calm | a loss at 7 s | 997cd109, calm | 997cd109, a loss at 9 s | seed 190138: calm | the limit |
|---|--:|--:|--:|--:|--:|--:|
| the first plan is known | 1.7 | 1.7 | 4.2 | 4.4 | 1.6 | |
| the first step | 2.3 | 2.2 | 4.9 | 4.9 | 2.1 | 0.3 |
| steps go on after the loss | | 10.2 | | 12.4 | | +2 |
| the last step | 11.9 | 13.8 | 16.7 | 18.9 | 12.4 | +2.5 |
| **the last commit** | **16.2** | **17.3** | **24.9** | **25.8** | **16.6** | +2.6, or 7.4 in all |
| a rank is in its engine; exchanges; waits | 49; 8; 41% | | 46; 13; 39% | | 48; 9; 41% | |

Half of the machines finished each phase within 0.2 s of the last, but for the upload, where they were up to 1.3 s ahead, and 3.3 s in the old build. Each seed has the same spikes in all of its runs, and the two with a loss have the same weights in 16 slices.
The loss stopped the steps for 3.2 s, of which 1.7 were noticing it. The new build made no move of neurons. A biological second takes 1.0 s, so 600 s in 600 is just out of reach with the saves that it needs. It was not run.

### `halvard-full`

With the seed 896631 and a loss at 14 s it took **220 s,** and 997cd109 took **171 s** with a loss at 35 s. The spikes were the same.
**So the new build was the slower one in this pair.** Its first second of measuring delays met a spell in which one message in a hundred took 18 ms, against 4 otherwise. We had just begun to delete 48 GB from the store, which may be why.
It planned for 18 machines, where the old build took 24, and it never took more than 19. Three moves followed. The one-second run below began in a calm moment, took 28 machines, and went at the old build's pace of 16 s a biological second.
Nothing measures the delays again, so one bad second decides a whole run. That is a known issue, and the shorter measurement of this build makes it likelier.

| s a biological second, with the default seed | 803685b8 | 997cd109 |
|---|--:|--:|
| 32 processes | 15.7, on 28 machines | |
| 1,024 processes | 34, on 18 machines | 45, on 14 |
| 1,024 processes on all 32 machines, by `--placement area` | 64, and 36 to 47 after a move | |

So 1,024 processes take 2.2 times as long as 32, where the aim is 1.3. Three remedies were tried: [a mesh between the machines, ranks that give way, and fewer ranks for the busy area](many-small-processes.md). Using all machines gained a fifth on one cluster, and lost on this one.
Their cores are 39% idle, and a rank waits for 84% of its time. Processes cannot take over each other's blocks as threads do, so each round waits for the latest of hundreds.

### What stands in the way

| the largest gap | seconds | the measurement, and what it would take |
|---|--:|---|
| large: the last save | 78 to 90, at its limit | The machines are 95% idle, and on the slower store plain uploads were only about a third quicker than a save. It takes a quicker store. Its tail of 16 to 21 s is uneven shares of that store |
| large with short delays: steps | 137 for 17 | Up to 12 machines share the busy areas, and each round waits for the latest of their messages. One in a hundred takes 5 to 8 ms, where a round's work takes 2. The ranks wait for 55% of the time. [Twins](twins.md), other numbers of machines and more frequent batches did not help |
| large with long delays: steps | 67 for 12 | The engine, at about 25 ns an event on virtual cores. [Nine remedies](fetching-in-bursts.md) gained 3 to 13% between them |
| large: a late loss | 17 for 2 | Six heirs replay 9 biological seconds while all others wait. More heirs would [tie the machines together](the-seconds-of-a-loss.md) |
| long: steps | 9.6 for 2.5 | Half is the engine, in a flat profile, and 41% is waiting |
| long: the last save | 4.2 for 2.6 | The limit on uploads begins small, and the slowest server ends it |
