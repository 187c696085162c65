# A machine limits its uploads by the delay of its heartbeats

**Decision.** A machine has only as many bytes on their way to the store as leave its heartbeats within half a second. Parts get fewer first, and then smaller. A transfer leaves its
gateway only for one that answers promptly, and a machine that is late with its parts gets as long again as the others took (4f1e5d7, 192cfac).

**The problem.** With a store that was the limit, a run could fail to commit at all. Every machine kept 64 MiB on their way, whatever the store did. Pings and heartbeats then took
seconds, gateways seemed dead, parts were begun again elsewhere, and that made the load worse. [Two earlier remedies](s3-gateways.md) only touched the failover, and failed.

All runs below are on one set of 8 machines of 8 cores, with Ceph on three more, and are single runs. Those that finished have the digest of the run without a cap.

## A slow link

`family.py 8 --neurons 5000000` for 8 s with `--no-replan --placement area`, and 60 Mbit/s from all machines together to the store. Its 141 MB of state then need 19 s. Without the cap it takes 91 s.
The first four versions were not kept, and differ from the last as the table says.

| version | the first commit | the last |
|---|--:|--:|
| a limit on bytes, lowered when a part arrives late | none in 110 s | |
| also lowered while a heartbeat is overdue, and 1 MiB at first, in four parts | 66 s | none in 120 s |
| one part at a time below 16 MiB, and no failover unless another gateway is prompt | 27 s | none in 150 s: a machine was evicted |
| one late heartbeat counts against each part that it met | 26 s | the same |
| a late machine gets as long as the others took (192cfac) | 24 s | 124 s |

In the last run the ranks took 76 s, against 85 s without the cap, and stood still for saving for 0.4 s. The rest is the end of the last window but one, and the last window.
So the aim of 1.1 times the time, apart from the last commit, is met. It was set for 32 machines and 30 MB/s, and this is a quarter of both and of the model. At full size it has not been run again.

**The wrong guess.** We took the link for a deep queue, in which small calls wait behind the parts, and the first two versions were made for that. Then we measured it with `curl`. The round trip stayed
near 0.2 s, and packets were dropped. With one upload at a time a small call took at most 3 s and the link was full. With four it took up to 6 s, and one upload starved for 19 s. So what counts
there is the number of transfers. And most heartbeats are lucky, so the last one says little.

**The eviction** was a rule of the leader's: a machine that reports trouble 16 s after most others have saved is left out. On a link that all share, that is ordinary bad luck, and
leaving the machine out costs the whole save again.

## A slow disk

`examples/hpc-benchmark.toml --scale 3` has 2 GB of state, and Ceph's disks were capped at 60 MiB/s.

| | |
|---|---|
| before (92f6d14), on the 3 machines that the plan took | no commit in 100 s |
| the first version above, on the same 3 | commits after 39, 86 and 107 s |
| the last, on all 8 and for a shorter run | commits after 47 and 70 s |

Both are about the speed of the disks. The parts did not get smaller here. A section of plastic state then repeated a column for all sources, and was kept at least 32 times as large as that, which was 16 MB.

## Why the heartbeat, and not the time of a part

A store may be slow for each transfer and quick for small calls, and then more transfers help. A store that others keep busy is slow for all, and yielding to them would starve the run. So only a small call that
is slower than when the machine was idle lowers the limit. A part that was quick overrules it.

## A store that turns slow in the middle of a save

The delay of an idle machine is measured only while it is idle. When the store turned slow for all during a save, the limit sank to one smallest part, and that kept the machine from ever being idle again.
We made every write to a directory take 1.2 s longer once `examples/hpc-benchmark.toml --duration 120 --window 60` had started. It has 650 MB of state. There was no commit in 125 s.

Now, if every heartbeat is late for a whole timeout in spite of the lowest limit, the least of those delays is added to the target (77f88f6). The same run has its two commits after 49 s, with the same spikes. Both are single runs on one machine.
A link that drops packets has lucky heartbeats, and should not meet this rule, but the runs on Ceph above were not repeated.

We thought of pausing the parts to measure the idle delay again, as LEDBAT++ does. But a machine would then measure the queue of the run's other machines, allow itself four times that, and make them do the same.
For that reason what is added is at most a quarter of the timeout. That left a store that suddenly takes more than 2.5 s for every call with one part at a time.
For those the parts [are now paused after all](bugs/a-store-that-turned-slow-crawled.md), and only a delay that outlasts a pause of all machines counts beyond half the timeout.

## What it costs, and what is left

The first window of a machine has about four more files, since the limit begins at 1 MiB.

- Loading has no such limit.
- On [128 machines](many-machines-measured.md), three Ceph servers still refused or held up calls at times, though commits kept coming.
- A run that is over before its first save is, saves twice. The run in the last row computed for 7 s. Nothing is known of the store before that first save.
- A change of timing in the first version made one simulated schedule stall for ever. That was [an older bug in planning after a failure](simulating-faults.md).
