# Control of a thousand machines

**Decision.** From 16 machines on, a follower reads only the head of a commit's record, and small spikes files travel to the leader in the heartbeats. The leader decides in paced rounds.
A silence counts only as far as the watcher has looked, and a leader that is behind gives everyone more time and then steps down. The log, its rules and the readers are as they were.

**The problem.** `tools/benchmarks/many_machines.py` runs machines as processes on one host, each with a tiny area, so that all save a share of every window. It showed four faults:

- Every machine read every commit whole, with 470 bytes for each machine.
- The leader looked at every machine after each piece of news, and each machine sends three for a window. That is quadratic too.
- A leader beside 32 busy loops went from 200 members to 2 in 3 s, kept the lead, and committed nothing in 24 s.
- Each machine left a file for each commit, and each machine of a resume listed the whole log.

## The result

Single runs on an idle host of 32 cores (AMD EPYC), with the store on a tmpfs. A lost machine is frozen. Ranks have a low priority, and the leader has a core of its own. Each run that came to its end had the digest of one process.

| | 300 machines, before | 300, first form | 1,000, before | 1,000, first form | 1,000, last form | the aim |
|---|--:|--:|--:|--:|--:|--:|
| a follower reads for a commit, kB | 149 | 8 | | 9 | 7 | |
| the leader works for a commit, ms | 547 | 236 | | 1,830 | 1,080 | |
| files of spikes and records for a commit | 310 | 28 | | 5 | 110 | |
| the first commit, s | 3.4 | 3.3 | 37.7 | 14.6 | 27.3 | |
| the longest time between calm commits, s | 1.3 | 1.4 | | 5.0 | 3.0 | 3 |
| to the next commit after a worker is lost, s | 3.9 | 3.6 | | **11.5** | **14.7** | 10 |
| the same for the leader | | | | 7.2 | 9.3 | 10 |
| the same for a tenth | 6.6 | 4.1 | | **13.0** | 8.8 | 10 |
| the same for two thirds | | 2.8 | | | | |

The last form adds the quicker second heartbeat, and the followers' patience with a leader that is behind. It ran on another host, with a later planner, and starting its processes took 11 s where it had taken 5.
The run of 1,000 before the change met our time limit just after its first commit. The files are a mean over the run, and are high where neurons moved: a handover still writes one for each machine.

**The aim of 10 s after a loss is missed** in three of six losses. The new epoch comes after 3.4 to 5.3 s. In the rest, 1,000 machines read it and their ranks connect, all on the same 32 cores. We have not measured how that divides.

### The full model on 1,024 processes

`examples/halvard-full.json` for 500 ms on 128 machines of 8 ranks, with drawn synapses, all on those 32 cores. It was built 2.8 s after the launch, and a biological second took 341 s. The promise B11 allows 2 and 10 minutes.
The run kept its first epoch, and had the digest of one process. The top of the benchmark has the command.

## What a follower reads

A follower needs little of a commit: its end, its cost for the summary, and the counts if there is a rate limit. It needs the parts only to load them, which is after an epoch.

| option | |
|---|---|
| The lists in a second object, which the record names | Every reader, the collector and the repairs would have to know of an object that cannot be computed again. It adds a write ahead of each commit. Not built |
| Followers take commits from the leader's heartbeat | They would act on something that is not the log, and could not hold the next epoch's record to its links. Not built |
| **An outline at the head of the record,** read by range | Nothing else changes. Built |

The head cannot be checked against the record's checksum without the rest. A second checksum for the head would leave the first unchecked, and that one goes into the links and the landmark, where a flipped bit would end the machine.
CRC-32s can be joined, so the head holds the length and the checksum of the rest, and one comparison checks both.

We first meant to put the outline into the `LogSummary` as its last commit. But a collector that is given such a summary finds no state named, and deletes all of it. So the summary stays a true, older prefix of the log, and the
outlines lie beside it. Before an epoch the follower reads the last commit whole, and skips the others, since a commit has the run's totals.

**What got worse.** A follower that is interrupted while the store is away cannot read that commit. It then names the committed time in a warning, and prints no summary.

## Files

| option | |
|---|---|
| Merge small parts after the commit | Each merge needs a record, and the checkpoints list all such records. Not built |
| Longer windows | The aim is a commit every 3 s |
| **Enclose up to 32 KiB in the heartbeat,** and let the leader write one part | It saves a write for each machine, and adds one ahead of the commit. Built |

So each file of spikes holds 32 KiB or more, or is the one that the leader has gathered. The limit is for all uncommitted windows together, so a machine that is 16 short windows ahead writes smaller files.
A heartbeat is not synced, but nothing rests on it: the leader's part is durable before the record. A share also counts only the populations that have fired, since a large model has thousands.

**What is left.** A record still has about 330 bytes for each machine, twice with its copy: the list of the state, and the times by rank. For 1,000 machines that is 0.7 MB a commit. A machine with 100,000 neurons at 3 Hz adds some 15 kB of spikes
to such a commit, so this matters only where little is recorded. The list of the state could lie with the state and go with it, but every reader of a kept state would have to fetch it.

## The leader's work

A round of decisions looks at every machine, for 2 to 3 µs each. With over 64 machines the leader now rests for 50 µs a machine between rounds, and only takes in news and begins reads meanwhile. So rounds take a twentieth of a core at any size.
A rest of 16 µs was too short: at 400 machines rounds were still 70% of the leader's work. The calls that are under way and the members' places are indexed, since both were searched for each machine.

What remains is linear. At 250 machines, two fifths of it were in the kernel, mostly for the four hints a second to and from each machine. On one host that includes waking the receiver.

**A commit took 5 s on 1,000 machines,** mostly in waiting for the next heartbeat to be allowed. All machines together write at most 1,000 a second, so each of the three hops of the agreement on a window's end could wait a second, and ranks propose an end that is
two answers ahead. The limit now holds for each pair of writes, so the second may follow the first after an eighth of that time.

Without hints the leader now polls four times as often as the others write. A leader of 200 that is cut off from all its members then commits again after 5.9 s in the simulation, where it took 9.0.

## Overload

The starved leader's hints came late, so its followers said "I do not hear you". The leader did not count such a hint as a sign of life. The followers also said so in their heartbeats, as they should, but the leader gave them up before it had read those. Three rules replace that:

1. Any new hint is a sign of life.
2. A silence counts only up to a quarter of the timeout past the last read of that machine's heartbeat. A read that hangs counts as a look, as it must on CephFS, unless the watcher is behind.
3. A machine is *behind* if for over half of the last second its rounds ended more than 60 ms late. It then waits four times as long. A leader says so in its heartbeat, and its followers wait longer too. After 4 s it asks for a successor.

**Why not "most members are silent, so suspect yourself"?** A real loss of most machines looks the same, and would have to wait. The leader's own lateness tells the two apart, so such a loss still costs one timeout.

**Stepping down does not help if all are overloaded,** and a follower's light work does not show it that. So each leader waits eight times as long as the last. With four times, and with followers that did not know that their leader was behind,
1,000 machines on 32 shared cores changed leaders twice and committed nothing in 60 s. We guessed that links went down and up, and that each change cost a heartbeat which the leader had to read.
After both changes, 250 machines on 4 shared cores first committed after 17 s in one run and 63 s in another, and then every 3 to 9 s. Nobody was evicted. We did not find out what the slower one waited for.
**1,000 machines on 32 shared cores still committed nothing in 70 s,** with one change of leader and no eviction. So that guess was not the whole cause. By the load, such a leader gets about a twentieth of a core, and a calm one takes two fifths.
The next thing to try is fewer hints while it is behind.

**Machines that are lost together** were given up a few at a time, as their last hints were up to 250 ms apart: 20 of 200 cost five epochs, and 8.2 s. The leader now waits for any member that has been quiet since before the first was given up.
That cost one epoch, and 4.0 s (both on a busy host). The reason counts the missing once the next members are chosen.

## A resume

Only the first wave of a launch lists the log and the state. Any other machine does so before it claims the lead, and leaves that to the earlier waves for a second each. If the log has over 1,024 records, the first wave is about one machine.
A directory's listing is filtered or counted as it is read, so it takes no memory. The leader still passes over the log's folder once or twice for each epoch, in the background, to find unfinished writes.
A resume of 28,000 records on 20 machines read 1.6 million names in the log's folder, and now reads 0.16 to 0.19 million. Two fifths of that gain came from one more listing, which each machine made to look for a script's last inputs.

## What only real machines can answer

- Whether S3 takes the calls. A commit costs each machine about 15, so 1,000 machines make 7,000 a second. Three small Ceph servers took 400 writes a second.
- How long an epoch takes to reach everyone. Each machine reads 1 MB of it and the last commit, which is 1.4 GB from one or two objects.
- Whether hints get through. Linux gives a socket 208 KiB by default, which holds 60 ms of a thousand machines' hints. This host allows 4 MiB.
- Whether a tail of slow calls holds up each commit, since that waits for the last of 3,000 writes.
- How long the fallbacks take. Without hints, 1,000 machines poll every 8 s and give a machine up after 48 s. A resume after a crash waits as long for the dead leader.

**Tests:** `large_runs.rs` in `crates/store/tests/store` and in `crates/epoch/tests/simulation`. Seeded schedules of every family count two machines as a large run there. The campaign's scenario `crowd` starves the leader of 20 machines.
