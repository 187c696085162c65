# Twins: two machines for each slice

**Decision.** Twins did not pass their gate on real machines, and are not in the product. [Cores that stay awake](cores-that-stay-awake.md) remove more of the waiting, for a fifth of the lines.

**The problem.** On noisy clusters the ranks [wait for half of their time](where-the-time-goes.md), since hosts take cores away in spells, a few machines at a time.
Choosing machines beforehand and relieving slow ones both come too late for a spell. If two machines compute each slice and the first copy of a batch counts, a spell holds nobody up unless it hits both. The price is half of the cores.

**The gate,** set before anything was built. Twins go on only if their steps on real machines are 1.5 times as fast as the default plan's, and quicker than the best half of those machines alone.
So only as much was built as that measurement takes. It is [a patch](measurements/twins.patch) against e2e00389d, and no part of the release.

## What was built

It has 500 new lines of Rust, and 150 of tests.

- **The plan.** `--twins [SLICES]` cuts the network for the least late machines, and gives each one of the next as its twin: the latest to the least late. Both answer for the same neurons and routes.
  `--unpaired` makes the same plan and lets the second twins stand by, which is the best half alone.
- **The merge.** Each batch goes to both twins of its receiver. Twins end and split their batches differently, so a receiver holds a batch until it is complete, and takes only the steps that its channel has not had.
  A twin takes nothing from its sibling.
- **The lag.** A rank may be up to 32,768 steps ahead of the slowest in place of 512, as far as the spikes of those fit. That one lead holds for all ranks. Between slices, only their spikes bound it further.
- **Commits.** Both twins save each window, and the commit waits for both. The leader compares their counts and spike digests, and gives the second an empty share. A difference means a rollback.
- **Faults.** Any fault or stop ends the pairs for the rest of the launch. An ordinary recovery goes on with the first twin of each slice, or with the second if the first is lost. While there are pairs, the balancer rests and newcomers wait.
- **Refused:** MPI, a script's control, coupled neurons, a rate limit, and several ranks on a machine.

**Not built:** dropping one twin while the others go on, one saver for a pair, and pairs after a recovery. The second twin's spike files stay in the store until a full collection.
A window's end by the clock needs a proposal from each machine, so a twin that is wholly paused then holds all up. With one fixed window it does not.

## What was checked

- A seeded test sends the same spikes and payloads from two twins, through two relays, with random batch ends, split batches, and twins that fall silent. It fails if the merge repeats one step.
- Small models of both targets' families gave the spike digests of plain runs: on 4 to 18 machines as processes, on 16 test hosts with played-back delays, and with a Ceph as the store, where the run was also extended.
- The digests stayed the same after killing one machine, or three with the leader, after a stop, and after a loss while a twin was 8,700 steps behind.
- With one twin paused for 12 s in a fixed window, the others went 9,400 steps further.
- No test makes two twins differ, so that rollback has never run. Nothing ran at full size on this host.

## On one host

These are 16 test hosts of one thread each, with one fixed window. The figures are the seconds from the first step until each slice has taken its last on some machine, in three runs.
Within a round, all three plans began at the same moment of the recording.

| model | delays | default plan (machines) | 8 slices with twins | the same 8 alone |
|---|---|--:|--:|--:|
| `memory.py`, 8 regions, 2 s | harshness 4 | 5.4, 6.9, 6.5 (8) | 7.7, 8.0, 8.1 | 5.7, 5.5, 4.8 |
| the same | also each rank stopped for 0.1 s at random, a fifth of the time | 13.7, 16.5, 17.7 (6 or 7) | 13.3, 12.6, 12.9 | 13.4, 25.1, 12.9 |
| `learning.py`, 12,000 neurons, 1 s | harshness 4 | 5.7, 2.7, 3.6 (1 to 3) | 4.6, 4.6, 6.1 | 3.6, 4.9, 5.1 |
| the same | harshness 16 | 3.6, 3.6, 3.7 (1 or 2) | 6.5, 6.2, 6.9 | 5.0, 18.1, 6.9 |

**These do not decide the gate.** Other work kept the host's load at 90 to 200 on 32 cores. So the second twins competed with the first for cores, as they would not on machines of their own, and so did the playback of four times the packets.
The small learning model is quickest on one to three machines anyway.

The table shows only this much. A rank waits for less of its time with twins: 44% against 66% with the stops. And twins are steady, where the half alone twice took two to three times its usual time. They were never clearly quicker than that half's usual run.

## The gate, on real machines

These were the 32 machines on which [the cores were kept awake](cores-that-stay-awake.md), with one fixed window, no new plans, and one build without link-time optimisation. Each figure is one run of 14 to 24 s of steps, in seconds a biological second.
The pace is that of the machine which was furthest ahead, which flatters twins.

| | default plan | 16 slices with twins | the best 16 alone |
|---|--:|--:|--:|
| the long target | 2.3, on 18 machines | 3.8 | 6.5 |
| the same, with spinners that keep the cores awake | not run | 3.1 | 2.8 |
| the large target, with those spinners | not run | 27.5 | 21.9 |

**The gate is missed.** Twins were slower than the default plan, and beat the best half only when that had met a host's bad spell. With the cores awake such spells are milder, and what is left is the price:
a rank sends each batch twice and receives it twice, through tunnels that use its own cores. The runs are single and minutes apart, but none comes near a factor of 1.5.
