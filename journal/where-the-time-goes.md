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
Only real hosts take cores away in spells, so it takes the same machines and seeds, with both builds in turn. **It has not been run yet.**
