# A quarter of the learning target, on real machines

**The question,** written before the machines were borrowed. On one host a save goes to the local disk at its rate, and a loss is a killed process.
Neither says what a store across a network takes, nor what a machine that vanishes costs. If the store is the limit of the target, faster kernels are
the wrong work. So: how long do a save, and the recovery from a destroyed machine, take when each machine has the target's share?

The smallest cluster with the target's proportions and two copies on several servers is a quarter of it: 8 machines of 8 cores with 125,000 neurons each, and 4 Ceph servers of 4 cores.

## The first try

`learning.py 4101 --neurons 1000000` for 10 s: 2.5G synapses and 14 GB of state. AMD EPYC with AVX-512, round trips of 2 to 4 ms, and traffic that goes through tunnels
on the machines' own cores. Their host took up to 41% of one machine's time. Each run was made once. It all took 15 core-hours.

| | launch to last commit |
|---|--:|
| `plan` foretold | 24 s |
| without a loss | 161 s |
| a machine destroyed at 70 s | stopped by our time limit of 280 s, with 7.1 s committed. So its digest could not be compared |

The store took 0.43 GB/s, with its processors 80% busy. A save lasted 33 to 38 s. Computing took 55 s in the mean of the ranks. So the floor was about 100 s, and the rest was our own doing:

| seen | why one host had hidden it |
|---|---|
| Saves followed each other from 21 s to the end, and ranks stood 35 s for the last one to begin | There a save takes 2 s |
| Each new plan of the balancer forced a save, and until that is committed a loss is a full rollback. The loss fell into such a time, and cost 4.5 biological seconds | The same |
| After that loss one rank got 4.4 GB of the 14, and took 35 s to build and load it | Loading from the page cache is free |
| The first plan gave ranks 1.1 to 2.8 GB, and 4 to 12 s of work in the first window. Work was 3.2 times as dear as the cost model said, so whole areas looked cheaper than waiting | No latency |
| The engine took the host's stolen time for crowding, and went down to one thread. All others waited for it | No stolen time |
| An event took 28 to 42 ns of the threads' time, and the kernel 14. Large plastic blocks did not divide among eight threads | Smaller populations |

**The wrong guess** was that the store would be the limit. One save is a third of the floor, and the number of saves was the fault.

**Gateways.** Each process used one gateway, chosen by chance. With 32 machines on 16 gateways the busiest would expect nearly five, where two is even. Transfers now take turns.
That was changed before this run, on that reckoning, so its gain by itself is not measured.

## The second try

**The question,** again written first. Saves are now rare on S3, moves are charged for their save, plans even out the state, and stolen time keeps the threads.
The even plan ties all machines together at 0.5 ms of delay, which one host cannot price. Is the run shorter? And what does a destroyed machine cost now, with which digest?

The same model on other machines of the same kind, with round trips of 2 to 5 ms. Each run was made once, and it all took 13 core-hours.

| | launch to last commit | steps | the one save |
|---|--:|--:|--:|
| without a loss | 178 s | 134 s | 40 s |
| a machine destroyed at 70 s | 215 s | 175 s | 36 s |

Both gave the spikes of the first try, `41da7141…`, and equal digests of the weights onto the two areas that were compared.

**Recovery holds.** The run stood still for about 9 s, with 3.2 biological seconds to replay and no commit yet: 2 s to notice, 2 to build, and the rest to catch up. The 37 s between the
rows are not the loss's: before it, that run was already 25 s behind, mostly waiting for the machine that was then destroyed.

**The run got no shorter.** One save in the place of four gained what the even plan lost. In lock step a biological second takes 11 to 17 s, where whole areas took 8.5 to 10
before the first save. The ranks computed 58 s and waited 70. Lock step also passes each machine's stolen time on to all: the slowest had 17%, and computed for 86 s where others took 47.

**What to try next,** by the size of the gain that these runs suggest:

1. Ties only within an area's own machines, with the single save. That would be about 5 + 90 + 38 s here.
2. The last save, a quarter of the run, with no computing beside it. It is bound by the servers' processors, so only fewer bytes help.
3. A rank spends 34 to 42 ns of its threads' time on an event whose kernel takes 14.

**Seen and left.** After the loss the summary counted all 72 s before it as "to build". `plan` foretold 9 s for the save. `weights --digest` of those two areas took 58 s.
