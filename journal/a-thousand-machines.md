# Control of a thousand machines

**Decision.** From 16 machines on, a follower reads only the head of a commit's record, and small spikes files travel to the leader in the heartbeats. The leader decides in paced rounds.
A silence counts only as far as the watcher has looked, and a leader that is behind gives everyone more time and then steps down. The log, its rules and the readers are as they were.

**The problem.** `tools/benchmarks/many_machines.py` runs machines as processes on one host, each with a tiny area, so that all save a share of every window. It showed four faults:

- Every machine read every commit whole, with 470 bytes for each machine.
- The leader looked at every machine after each piece of news, and each machine sends three for a window. That is quadratic too.
- A leader beside 32 busy loops went from 200 members to 2 in 3 s, kept the lead, and committed nothing in 24 s.
- Each machine left a file for each commit, and each machine of a resume listed the whole log.

Their measures follow each remedy below.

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

## Overload

The starved leader's hints came late, so its followers said "I do not hear you". The leader did not count such a hint as a sign of life. The followers also said so in their heartbeats, as they should, but the leader gave them up before it had read those. Three rules replace that:

1. Any new hint is a sign of life.
2. A silence counts only up to a quarter of the timeout past the last read of that machine's heartbeat. A read that hangs counts as a look, as it must on CephFS, unless the watcher is behind.
3. A machine is *behind* if for over half of the last second its rounds ended more than 60 ms late. It then waits four times as long. A leader says so in its heartbeat, and its followers wait longer too. After 4 s it asks for a successor.

**Why not "most members are silent, so suspect yourself"?** A real loss of most machines looks the same, and would have to wait. The leader's own lateness tells the two apart, so such a loss still costs one timeout.

**Stepping down does not help if all are overloaded,** and a follower's light work does not show it that. So each leader waits eight times as long as the last. With four times, and with followers that did not know that their leader was behind,
1,000 machines on 32 shared cores changed leaders twice and committed nothing in 60 s. Our reading is that links went down and up, and that each change cost a heartbeat which the leader had to read.

**Machines that are lost together** were given up a few at a time, as their last hints were up to 250 ms apart: 20 of 200 cost five epochs, and 8.2 s. The leader now waits for any member that has been quiet since before the first was given up.
That cost one epoch, and 4.0 s. The reason counts the missing once the next members are chosen.

## A resume

Only the first wave of a launch lists the log and the state. Any other machine does so before it claims the lead, and leaves that to the earlier waves for a second each. If the log has over 1,024 records, the first wave is about one machine.
A directory's listing is filtered or counted as it is read, so it takes no memory. The leader still passes over the log's folder once or twice for each epoch, in the background, to find unfinished writes.

## What only real machines can answer

- Whether S3 takes the calls. A commit costs each machine about 15, so 1,000 machines make 7,000 a second. Three small Ceph servers took 400 writes a second.
- How long an epoch takes to reach everyone. Each machine reads 1 MB of it and the last commit, which is 1.4 GB from one or two objects.
- Whether hints get through. Linux gives a socket 208 KiB by default, which holds 60 ms of a thousand machines' hints. This host allows 4 MiB.
- Whether a tail of slow calls holds up each commit, since that waits for the last of 3,000 writes.
- How long the fallbacks take. Without hints, 1,000 machines poll every 8 s and give a machine up after 48 s. A resume after a crash waits as long for the dead leader.

**Tests:** `large_runs.rs` in `crates/store/tests/store` and in `crates/epoch/tests/simulation`. A third of all seeded schedules count two machines as a large run. The campaign's scenario `crowd` starves the leader of 20 machines.
