# The whole learning target, on real machines

## The first try

**The question,** written before the machines were borrowed. [Two machines in lock step](lock-step.md) lose 1.2 s a biological second, four about 2, and [eight](a-quarter-of-the-target.md) up to 7.
The target has 32, whose speeds differ by half, and a store of 16. Does its plan hold there, does the balancer's moving pay, and does the store's rate grow with its servers? Each depends on the
number of machines, so no smaller cluster can say. It is asked now, while the answer can still change the plan.

`learning.py 5305 --neurons 4000000` has 19 areas and lognormal delays. The machines were EPYCs with AVX-512, 1.2 to 4.2 ms apart. Each run was made once, and it all took 54 core-hours.

| | |
|---|---|
| default options | After 0.5 biological seconds the balancer moved nearly all neurons. Their 54 GB took 66 s, and the run was no quicker afterwards. We stopped it |
| `--no-replan`, and a machine destroyed at 70 s | **238.6 s:** 7 to build, 186 for the steps, and 45 for the save. Of the steps, 12 s went on the loss: 2 to notice it, and 10 to replay 3.7 biological seconds |

The ranks computed for 53 s and waited for 127. So the kernels are not the limit. The hosts took up to 45% of single machines' time, and which ones changed every 20 s or so. The balancer had believed 10 s of that.

Runs of 20 s without hot spots, one after the other, may point at the messages, or only at the hosts. A rank sent about four a step, and its tunnel took half a core.

| | s a biological second | of that in the engine, on one machine |
|---|--:|--:|
| as planned: each rank to each other, every 3 or 6 steps | 16.2 | 5.2 |
| the same with 4 threads | 16.0 | 6.0 |
| a batch only every 6 steps | 12.3 | 3.2 |
| `--exchange group` | 11.3 | 2.2 |

## Fewer messages

**The question,** written first. Was that the messages? It would be a quarter of the target. Four machines have too few peers to show it, so this takes the 32 again, but no large store. The two kinds of exchange take turns, and so do the periods within each run.

**It was the hosts.** On these machines, three runs of each took 18.5 to 20.6 s a biological second with direct exchange, and 19.0 to 22.0 by groups. Seed 5303 took 31 and 26. Halving the batches between areas changed nothing,
and halving those within areas cost a tenth. It took 20 core-hours.

The traces show what a round waits for. At any time two or three machines take 10 to 13 s in their engines, with threads that work for 3.5 of them. The eighth slowest takes 5.
One variant helped in seven runs of eight, by 7%: idle threads that sleep after 0.2 ms, and not after 3.

## Cores that the host takes away

**The question,** written first. On such a machine each waking of a core, and each thread that holds a block, risks a wait of milliseconds. What helps most: fewer threads, sooner sleep, none, or no progress thread?
Of four machines usually none is that bad, so it takes the 32 once more.

Ten variants took 22 turns each in one run, on machines of which four lost 16 to 34% to their hosts. It took 17 core-hours. The first row may be up to 5% too high, since it followed the variant with four threads.

| s a biological second | with a progress thread | the rank moves its frames itself |
|---|--:|--:|
| threads as they were | 21.1 | 18.7 |
| idle threads sleep after 0.2 ms | 20.0 | |
| that, and they are woken only if a block is ready | 19.9 | **17.5** |
| the same after 0.04 ms | 19.6 | |
| they never sleep | 19.3 | 18.3, with 6 threads |
| 6 threads that sleep after 0.2 ms, and 4 | | 19.0, 18.3 |

So a rank that forwards nothing now moves its own frames. [The progress thread](progress-thread.md) had won where ranks forward, and stays there. Elsewhere a thread only stands in during long steps.
Pings wait for steps again, so a link's round trip is their lower quartile and not their median.
A fault test then failed: commits went on beside a stand-in that was stopped, and each taught the hang detector that so long a stall was harmless. Such a thread's blocked time now teaches it nothing.

Sleeping soon [costs an eighth to a fifth on quiet hosts](lock-step.md), so an engine does it only while it loses over 5% of its time to the host. In the table all machines did it. That rule was not timed by itself, and has given way to [cores that stay awake](cores-that-stay-awake.md).

## The second try

**The question,** written first. The balancer now moves stored state only on lasting evidence, moves are streamed, ranks move their own frames, and heirs are chosen by their busiest phase. None of that has run on real machines.
Is the target met with default options and a loss, also for a seed with few large areas? And does that run give the digest of the first try?

Each run was made once, on other EPYCs with AVX-512, and it all took 71 core-hours. The machines had run nothing but their set-up before the first. **The target of 240 s was missed.**

| | launch to last commit, s | a biological second, before and after the loss | standstill | the save |
|---|--:|--:|--:|--:|
| seed 5305, default options, a machine destroyed at 83 s | 286 | 14, 23 | about 50 | 35 |
| seed 5303, with 7 areas and `--no-replan`, one destroyed at 120 s | no commit; the last step at 249 | 19, 24 | about 24 | |

The first gave the digest of the first try, `bc27a45e…`, although the loss fell into a handover. Until 75 s it was on course for about 195 s, with the four machines standing by whose hosts took most.
Then the balancer took three of those back. The loss cut that move short, and the heirs lacked the known spikes, so they replayed in lock step.

In the second, the store stopped answering all machines 30 s into the save, and we gave up a minute later. We had left the first run's 50 GB in it, so a server's disk may have been full. **We gave the machines back without looking,** so the cause is not known.

Since then, stored state moves only away from a machine that all others wait for, and heirs get the known spikes also after a move that was cut short. **Neither has run on real machines.**
Even so, a seed with few large areas would take about 285 s. Its ranks work for a quarter of that.

## Three fresh seeds

**The question,** written first. What do the network, the store and a real loss add at full size, with default options and seeds that nobody has seen? One host has neither the memory for a copy of the weights nor
32 hosts that each take cores away, so it takes the target's own 32 machines and its store of 16. Also open: are the weights equal after a loss, does a killed job resume on 24 machines, and why did the store stop?

The seeds were drawn before anything was run: 103597, 427529 and 695492.

**The rehearsal** had a twentieth of seed 427529, as four machines on one host with a Ceph. A run with a kill and one that was killed whole and resumed on three gave equal spikes and weights.

**The store** took 0.69 GB/s from `curl`, for 16 GB on fresh disks. The two last saves below ran at 0.9 and 1.3 GB/s. Three states in turn left the fullest servers under 2 GB of disk, so a full disk probably stopped the second try.

These are Zen 5 machines and cdfb434c, with a line of log for each batch. Only seed 103597, with 20 areas, was run, since it showed a bug. **The target was missed.**

| default options | launch to last commit, s | to the first step | steps | standstill | the last save |
|---|--:|--:|--:|--:|--:|
| no loss | 265 | 7 | 203 | | 55 |
| a working machine destroyed at 168 s | 293 | 6 | 224 | 25 | 38 |
| killed whole after a commit at 3 s (`--window 3000`), and resumed on 24 | 309 | 103 | 146 | | 60 |

All three gave the spikes `17220fde…`. The digests of the weights onto each of the 20 areas agreed too, in the 32 bits that we compared.

- Without a loss, the ranks computed for 65 s and waited for 133. A biological second took as long as the slowest machine's engine, and 3 to 8 s more. That machine's host took 20 to 50% of its time, mostly in spells of 20 to 40 s.
  The time stolen before the launch foretold little of that.
- The loss took 3 s to notice and build, 17 to replay 8.2 biological seconds, and 5 to join. Then [the stall brought on a second save](bugs/a-stall-brought-on-a-second-save.md), and the rest went at half speed.
- The resume loaded for 90 s, [one part at a time](loading-by-blocks.md). The fix has not run on real machines.

A machine failed by itself during the third launch, and we went on without noticing. So both runs of halvard-full waited a minute for it, and their planned loss came before their first step.
On 30 machines their steps then took 166 s, and 201 s with 7a0b10e0. Three shorter runs gave nothing. It all took 358 core-hours, **of which 138 were idle,** since we held the machines between two tests.

## Once more, without the needless save

**The question,** written first. What do the three seeds take once a stall no longer brings on a save? And what does halvard-full take with a loss, since the runs above had none? It takes the same 48 machines.

These were other machines, some with older processors, and 3e06d352 with the fix of f29cd7f6. **They were about half as fast, for the old build too, and no run ended within the limit that we had set for it.**
The limits kept the test within its 155 core-hours. They, and the order of all runs, were fixed beforehand. In each run of the target the destroyed machine was a working one.

| | areas | the loss, at s | longest standstill, s | stopped at s | biological seconds by then |
|---|--:|--:|--:|--:|--:|
| seed 427529 | 9 | 180 | 26 | 360 | 7.6 |
| seed 695492 | 6 | 140 | 11 or more | 400 | 4.8 |
| seed 103597 | 20 | 195, the leader | 36, after 10 to find a leader | 320 | 5.2 |
| halvard-full | 32 | 34 | under 5 | 210 | 6.8 |
| halvard-full with 7a0b10e0 | 32 | 34 | 3 | 240 | 5.9 |

Before its loss, seed 103597 took 50 s a biological second, where it had taken 20. The worst machine of a run lost 33 to 45% of all its time to its host, against 14 to 19% before. We did not measure the round trips.
The prices of stored rows had changed too, and no run here separates that from the machines. Each run of the target recovered and made one commit. None gives a digest to compare.

**The target of 240 s is not met.** With default options and a loss, the best runs took 286 and 293 s. Our mistake was to fix five runs without first timing a second on the new machines: two whole runs would have said more.
The largest cost is still the wait for the slowest host. Fewer messages, fewer threads, spinning and machines that stand by have not removed it. Not tried: computing each slice on two machines, and taking the first batch that comes.
