# A quicker launch

**Decision.** In a new store, one of eight or more machines does all that takes a listing: it searches the place, tests it, creates the run and claims the lead. The others read two keys until that is done, and then write one heartbeat.
Every S3 answer is acknowledged as soon as its head has come. No timer races a commit for its copy.

**The problem.** On 32 real machines with a Ceph, the first plan came 6.4 to 7.3 s after the launch, and once 13.6 s. That is a quarter of the long target. The leader left 2.5 s after the last commit.

## What the calls showed

[The last attempt](one-creator.md) counted rounds on a store that we had imagined. This time we had the gateways' logs of the real launches, and a profile. Our guess had been the writes, of which one in a hundred takes a second. They were the least of it.

| cause | seen | remedy |
|---|---|---|
| Nagle's algorithm in Ceph's gateway, against Linux's delayed acknowledgement | Each read or listing took 45 to 50 ms where the gateway's log said 0.00. The creator made 60 rounds of them | `TCP_QUICKACK` |
| Listings | Each asks 11 shards of an index, and this store made about 300 a second. A machine made 29 before the first plan, so the creator's own took 0.1 s each | 2 for a machine that waits |
| Half of the machines tested the store, and then raced for the lead | The run existed after 1.1 s, and had a leader after 3.5 | The creator is the whole first wave |
| A timer wrote owed copies while the call that owed them did | The second write lost, and was made again. That held the leader up for 0.9 s after the last commit | The driver retries a copy only while no call on the log is under way |
| [Checking the model was quadratic](bugs/checking-projections-took-quadratic-time.md) | 0.3 to 1.3 s on each machine | |
| The delays were measured for up to 3 s | About 2 s of the large target, whose long save raises the stakes | 1 s at most, which is what [the choice of machines](planning-by-the-tail.md) was studied with |
| The rates were estimated after that | About 0.2 s of a core for the large target, and 0.15 for `halvard-full` | The leader's planner does it while machines arrive |

## What it gains

`tools/benchmarks/launching.py` has an S3 in memory with those latencies, that rate of listings and Nagle's algorithm. The old build takes 5.2 s on it, as it did until "all machines are here" on the real one.
These are 32 machines with a tiny model, so nothing is measured or planned to speak of. The host was overloaded throughout, and starting the processes took 0.25 s of each figure. They are medians of three or seven runs in turn, with the range.

| seconds | the leader is known | the first plan | last upload to commit | commit to last exit | calls; listings until the plan |
|---|--:|--:|--:|--:|--:|
| before | 4.5 | 5.2 (4.8 to 5.2) | 0.35 | 0.96 | 2,970; 920 |
| before, with a gateway without Nagle: the acknowledgement by itself | 3.3 | 3.7 (3.6 to 3.7) | 0.17 | 0.39 | 2,720; 870 |
| now, with such a gateway: all else, on top of that | 1.2 | 1.6 (1.6 to 2.1) | 0.18 | 0.34 | 1,140; 110 |
| now | 1.6 | 2.1 (1.9 to 2.4) | 0.17 | 0.37 | 1,290; 140 |
| before, and one write in a hundred takes a second | 4.3 | 5.8 (5.2 to 6.0) | 0.41 (0.38 to 1.07) | 1.17 (0.93 to 1.58) | |
| now, likewise | 1.3 | 1.9 (1.7 to 2.7) | 0.96 (0.14 to 1.17) | 1.14 (0.29 to 1.23) | |

With a real Ceph of three members on the same host, all machines knew the plan after 1.4, 1.6 and 1.7 s, against 4.0, 4.1 and 5.8. `ranvier status` took 0.11 s there, against 0.57.
On the real machines, with only the acknowledgement and the linear check, and a store that was healthier, the first plan came after 2.1 to 2.8 s, and the last commit 0.1 s after the last upload. The rest has not run there.
The smaller changes were not timed by themselves. Each takes one to three rounds out of the creator's path: it reads no history after creating, writes both copies and the secret in one round, and reads the secret once.

## What stays safe

Whoever appends to the log has tested the store, listed the log and compared it with the parts, as before. Machines of later waves have always left that until they claim the lead, and now all but the creator of a new run do.
Such a claim also makes any copies that a dead creator has owed. Every machine still compares the header with its own model, and confirms that the run is current. If the creator dies, the others go on after 2 to 3 s.

**The cost.** After the loss of its first leader, the successor has to test the store, which takes three writes. Before, half of them had done so at the launch.

**What was taken back.** At first an epoch was announced before its copy was written, which saved one write. An independent test then found 16 records without a copy after 714 kills, against none after 399 before.
A leader that dies in that moment [leaves the gap for good](bugs/a-header-was-left-without-its-copy.md), so the copy comes first again. The figures here, and those on real machines, are with the write saved.

## Options that were not taken

| option | |
|---|---|
| `tcp_nodelay=1` in Ceph's gateway | It cures the first cause too, and it is not the default of Ceph 16. A user seldom runs the store |
| A new connection for each call | Its first answer is acknowledged at once. But a leader makes hundreds of calls a second, and would run out of ports |
| An HTTP client of our own | It would lend us its sockets, and lose the S3 library's settings for proxies and certificates. So the socket is looked up by its two addresses, which takes one line of `unsafe` |
| Measuring the delays while machines arrive | It was built, for the wait for each machine's second heartbeat. Machines that wait for the claim write only one, and arrive within 0.1 s of each other, so it was deleted |
| Writing the header during the test of the store | It would save one write, and leave an object in a place that is refused |

## What is left

- **The creator's path** has nine writes and about 25 rounds of reads, which is 0.7 s at these latencies. Each is a check, or follows from one.
- **Slow writes.** The plan waits for a heartbeat of every machine, and the last commit for one of every worker. So a quarter of all launches and ends lose a second. Shares in datagrams would avoid that, and would make hints more than hints.
- **With a real model,** add 0.2 to 0.4 s for checking the long target, of which a quarter compiles the same rule for each projection. Then come 0.4 to 1 s of measuring, and the search for a plan, which takes 2 s of CPU for the large target.
  So the aim of 2 s on real machines is in doubt. A resumed run still has its first 16 machines test the store.
- **Learning on 16 test hosts without delays** was reported to take 1.3 times as long as at 3e61681d, on a busy host. We could not repeat that: with a load of 100 on 32 cores, a biological second of 100,000 neurons took 19.9 s then, 6.2 at 997cd109 and 8.4 before this work, in one run each.
  The later builds take the host's load for late messages, and work on 5 machines of 16. That would lose if the load then fell, which is our guess at the report. It needs a quiet host.

**Tests.** `crates/epoch/tests/simulation/launching.rs` counts who lists the log and how often all write, and kills the creator at each of its steps. `acknowledging.rs` tests that the socket is found.
