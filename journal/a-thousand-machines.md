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
The run of 1,000 before the change met our time limit just after its first commit. The files are a mean over the run, and are high where neurons moved, since a handover then wrote one for each machine.

**The aim of 10 s after a loss was missed** in three of six losses. Two causes have been found since, and the runs of 1,000 have not been repeated.

- The new epoch came after 3.4 to 5.3 s, of which 2 s are the timeout. The rest was the leader's check of each rank's memory. A plan for this model on 1,000 machines took 2.1 s of one core, and [now takes 0.05 s](planning-in-proportion.md).
- Each machine parses the epoch and the last commit as trees of JSON, and copies those. By a profile of 400 machines that takes each about 20 ms, mostly in the allocator. For 1,000 machines on 32 cores it comes to about 2 s, where machines with cores of their own would need 50 ms.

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
A handover gathers the output so far in the same way. The machines keep what they have enclosed, since the handover may not come about, and its part has a name of its own, since a window may then end at the same step.
A heartbeat is not synced, but nothing rests on it: the leader's part is durable before the record. A share also counts only the populations that have fired, since a large model has thousands.

**What is left.** A record still has about 340 bytes for each machine, twice with its copy. In a commit of 40 machines, 149 were the list of the state, 150 the waits and round trips by peer, and 38 the other times by rank.
A second count, of `halvard.py` with 40 areas on 20 and on 40 machines, gave 400 bytes for each further machine: 150 for the state, 200 by peer and 43 by rank. A spike took 1.6 bytes, so a machine's part of the record and its copy equals 500 spikes.
On those 40 machines a commit's two records took 36 kB, and its spikes 23 kB. For 1,000 machines it is 0.7 to 0.8 MB a commit. A machine with 100,000 neurons at 3 Hz adds some 15 kB of spikes to such a commit, so this matters only where little is recorded. None of these remedies is built:

| | |
|---|---|
| Compress the record | That leaves 120 bytes a machine, which still grow. A record would no longer be JSON that anyone can read, and mending one flipped bit rests on that |
| Let the list of the state lie with the state, and go with it | It ends those 149 bytes. But the rules of the log and the collector judge inherited parts by that list, and every reader of a state would have to fetch it |
| Record the times by rank only in every so many commits, as sums | It bounds the rest. But the balancer reads them from each commit |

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
After both changes, 250 machines on 4 shared cores first committed after 17 s in one run and 63 s in another. **1,000 machines on 32 shared cores still committed nothing in 70 s,** with one change of leader and no eviction.

**The cause was work that comes at a fixed rate.** 200 machines on 3 cores show the same. Their leader gets 1.3% of a core, like every other process. Four hints a second to and from each machine, the regular reads of heartbeats and the rounds need several times that.
So it was always behind with those, and never came to the news from which a commit follows. In 40 s the ranks took 38,000 steps, and no window's end was agreed.

| option | |
|---|---|
| Run the ranks at a low priority | The benchmark does that by hand, and it works. But a run would then yield to every other program, and it does not help against those. Not built |
| **Stretch the hints, the regular reads, the rest between rounds and the direct timeout,** by a power of two up to 16 | Built, as `slowing_down.rs` |

A machine keeps its measure of lateness for each of the five factors. The leader doubles the factor while it is behind at the present one, and halves it when it would keep up at the lower. Its heartbeat tells the followers.

| 200 machines on 3 shared cores, s | before | slowing down at once | slowing down after a change of leader |
|---|--:|--:|--:|
| the first commit | none in 55 | 18 | 66 |
| the longest time between later commits | | 12.6 | 10.0 |
| to the next commit after a tenth is lost | | 11.8 | 14.1 |

These are single runs, and the factor was mostly 8. What remains is the leader's work for a commit, 0.25 s, at its share of a core. In the last run a second change of leader came just before the first commit, and cost 16 s.
At first the run slowed down as soon as its leader had been behind for a second. A single starved leader then took longer to hand over the lead in the simulation, probably since its request waited behind its announcements.
So the run slows down only when a change of leader has been tried.

**The slowdown at first ended too early.** In the simulation, 40 machines that each ran for a moment every 1.2 to 1.6 s came down to 2 members. A stall shows only as a round that ends late, and a round was due only with the hints.
With a hint every 2 s no round was late, so the leader sped up, and a starved follower thought itself fit to take over. Rounds now stay due four times a second, whatever the slowdown.
That kept all members. But when the overload ended, a follower could catch up a moment before its leader, and relieve it for nothing. So a follower now takes over only if it has kept up for 4 s.
With stalls of 0.6 to 2.9 s and four seeds, 14 of 20 runs kept their first epoch. The other 6 ended before the test's last look, and the two of those that were traced had finished in their first epoch.

**Machines that are lost together** were given up a few at a time, as their last hints were up to 250 ms apart: 20 of 200 cost five epochs, and 8.2 s. The leader now waits for any member that has been quiet since before the first was given up.
That cost one epoch, and 4.0 s (both on a busy host). The reason counts the missing once the next members are chosen.

## A resume

Only the first wave of a launch lists the log and the state. Any other machine does so before it claims the lead, and leaves that to the earlier waves for a second each. If the log has over 1,024 records, the first wave is about one machine.
A directory's listing is filtered or counted as it is read, so it takes no memory. The leader still passes over the log's folder once or twice for each epoch, in the background, to find unfinished writes.
A resume of 28,000 records on 20 machines read 1.6 million names in the log's folder, and now reads 0.16 to 0.19 million. Two fifths of that gain came from one more listing, which each machine made to look for a script's last inputs.

## A long log

`verify` and `report` held the whole log, in which a commit's timing is a tree of JSON. An export held all commits of its span. They now pass over the records 32 at a time, and keep 4 to 16 bytes for a window.
`verify` reads the log twice, since only its end tells which windows have been repaired. A report or an export keeps up to 8 MiB of the last commits without their timing and state, so that each of its readers need not fetch them again.

| peak MiB, 3,000 populations | 100 commits, before | 1,000, before | 1,000, after |
|---|--:|--:|--:|
| `verify` | 69 | 152 | 50 to 56 |
| `report` | 99 | 218 | 127 |
| export to SONATA | 72 | 128 | 85 |

A repair and a replay held the whole log two or three times over. They now hold the run's models, and read its windows as they come to them. Collection keeps a hash of each part that the log names.

| peak MiB, 3,000 populations | 100 commits, before | 1,000, before | 100, after | 1,000, after |
|---|--:|--:|--:|--:|
| `verify --repair` of one window | 109 | 266 | 87 | 97 |
| `verify --sample` | 78 | 177 | 54 | 56 |
| `replay` | 65 | 164 | 53 | 56 |

A launch holds only the log's summary. A script that is run again, a state that is computed again and a copy of a run hold an `IndexedLog`: the models, and 24 bytes for each window, which say where its record is and whether it has inputs.
Searching the log for each window would need no index, but a closed loop asks about windows at every call, and a search reads dozens of records. Python keeps only what `run.epochs` returns, and `run.timing` reads the commits of one epoch.

| peak MiB of a script, 3,000 populations | 100 commits, before | 1,000, before | 100, after | 1,000, after |
|---|--:|--:|--:|--:|
| run again | 128 | 184 | 121 | 123 |
| `epochs` | | | 84 | 86 |
| `timing` | | | 86 | 89 |
| `save` | | | 89 | 89 |

**What still grows with the log.** A copy holds the names of the run's files. A change before a run's end holds the new run's records until all its parts are written.
Appending them at once would end that, but every interrupted change would then leave a draft with a part of a log, which is rare now. Not built.

## What only real machines can answer

- Whether S3 takes the calls. A commit costs each machine about 15, so 1,000 machines make 7,000 a second. Three small Ceph servers took 400 writes a second.
- How long an epoch takes to reach everyone. Each machine reads 1 MB of it and the last commit, which is 1.4 GB from one or two objects.
- Whether hints get through. Linux gives a socket 208 KiB by default, which holds 60 ms of a thousand machines' hints. This host allows 4 MiB.
- Whether a tail of slow calls holds up each commit, since that waits for the last of 3,000 writes.
- How long the fallbacks take. Without hints, 1,000 machines poll every 8 s and give a machine up after 48 s. A resume after a crash waits as long for the dead leader.

**Open: the slowdown can end too early.** In the simulation, 40 machines were let run for a moment in each period, for 40 s (the
test `a_run_slows_down_while_all_machines_are_starved…`, with other periods). From 400 ms the leader is never behind. From 600 ms the
factor swings between 1 and 4, and from 800 ms it stays at 4; all machines are kept. From 1,200 ms it rose to 8 and fell back to 1
while the starvation lasted. Then another machine took over with only 2 of the 40, and the others joined again. Why the leader
thought that it had caught up is not known.

**Tests:** `large_runs.rs` in `crates/store/tests/store` and in `crates/epoch/tests/simulation`. Seeded schedules of every family count two machines as a large run there. The campaign's scenario `crowd` starves the leader of 20 machines.

## On 200 real machines

**The question,** written before the machines were borrowed. On one host the store answers in microseconds, and no hint is lost. A commit of 200 machines waits for the slowest of some 800 writes and 600 reads on S3,
and after a loss 180 machines read one large record. Do the tails of a real store and network still allow a commit every 3 s, and one within 10 s of losing a tenth of the machines at once, with no false eviction?
It takes 200 machines of one core, which is the fewest that count as hundreds, and a Ceph of six.

`halvard.py --neurons 1000000 --indegree 1000 --areas 200` ran with `--placement area`, so that all machines worked and saved. The build was 0c159075 with the engine of 6bc186ea. It was one run, and took 37 core-hours.

| | seconds | aim |
|---|--:|--:|
| from the launch to the first plan; to the first commit | 5.2; 8.5 | |
| between two commits of one epoch: the median, and the longest of 90 | 2.5, 3.7 | 3, which 12 of them missed |
| from destroying 20 machines to the new epoch; to the next commit | 3.2; 7.3 | 10 |
| the same for 18 more, 45 s later | 2.9; 11.8 | 10 |

Each loss cost one epoch, whose reason counted it truly. No machine was evicted falsely, the leader kept the lead, and no socket dropped a hint. The gateway that we sampled was about 30% busy.
We stopped the run after 280 s, at 7,961.5 ms. Its spikes were those of 3e61681d on one machine, `ae0ffd56…`, and `verify` found all 96 windows sound in 15 s. They had 119 files of spikes.

**The steps were far slower than foretold:** 21 s a biological second on 200 machines and 36 on 162, where `plan` said 3.9. One machine of 8 cores took 12.5. So this shows that the control holds, and not that so many small machines pay.

## The rules in numbers

- From 16 machines on, each follower reads about 10 kB for a commit, however many there are. Only a `rate_limit` adds some 50 bytes for each population.
- At each change of the machines or the plan, all read about 1.5 kB for each machine. A commit's record takes about 700 bytes of the store for each machine.
- A leader that is short of CPU gives the others four times as long to answer. After about 4 s it asks one of them to take over. If all machines are overloaded, that happens ever more rarely.
