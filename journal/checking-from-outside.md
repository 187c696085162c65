# Checking from outside, on real machines

**Decision.** The four promises are also checked as a client sees them, by recording readers and `status` while real machines fail, and
comparing with an undisturbed run. Three rounds found slow recoveries, and no wrong spike. [A fourth](checking-the-third-design.md) added weights and traces.

**The problem.** The simulation replaces the rank's loop, the processes, TCP and the store, and was written by those who wrote
the protocol. So the promises were read again, by someone who had written none of it, as statements about what clients see.
[The guarantees](../docs/guarantees.md) have the checks, and the figures are at the end of this page.

## What is recorded
The follower of the long run printed 200 million spikes. The recorder keeps a hash and a count for each 50 steps and checks the
order as they pass, so the whole record is 27 MB and any range can be compared.

"Only committed windows" and "commits never go back" turned out to be one check: a spike that was read is a claim that its step is
committed, and every later `status` must agree with every earlier claim.

A window that was saved just before a fault is often committed just after it. Taken as "the next commit", it would make a recovery
of 15 s look like 1 s. So only a commit after a new epoch, or after the fault's end, counts.

Promise 4 is the weakest from outside, since positions are reported once a second. In 28 faults the survivors reported theirs, and
none moved by a step. But a single step on partial input would show only in the digest.

## Can it fail?
Beside the falsified records in CI, three bugs were planted in the real program, once, by hand:

| bug | what happened |
|---|---|
| ranks drop a remote spike now and then, but only after a recovery | `same_spikes` |
| ranged readers skip the first spike of each batch | `readers_get_the_commits` |
| ranks run three steps past their horizon | never reached the checker: the engine's own assertion ended the run |

## What was found
No wrong, lost or repeated spike. The run changed builds twice, each time at a power cut of all machines: f90efc6 for 18 faults,
b151d84 with a trial change to the balancer for 16, and the change of 3ae94de for 17. The undisturbed run was f90efc6 throughout.

**A partition with two sides took two epochs.** With machines 0, 2 and 4 cut from the other five, the first epoch benched one
machine of each side, the second found the rest, and the commit came after 25.8 s, with four machines at work. The butterfly
gives a machine three peers, so broken links show little. A third epoch would have missed the 30 s. Now a machine whose link
breaks calls every other for half a beat, and reports those that are silent (3ae94de). The same partition then took one epoch and
16.0 s, with all five at work. Three other splits took one epoch each. That is one trial each, and only on eight machines. A
one-way cut of three from five kept the three: a call needs both directions, so presumably the suspect was among the five.

**The log took a window without parts.** Since dcbec57 an epoch may have no members, and "a share for each member" is then true
of a commit with none. No writer makes one, but a reader would have believed it. Found by asking what had replaced the test that
refused such epochs; refused since 84552e3.

**Plans flap on shared hosts. Not fixed.** Before any fault the run was planned again seven times in 100 s. Each change cost 2 to
5 s, and a window took 1.3 to 1.9 s before and after. Ranks' busy times differed by about a fifth, in a pattern that held for some
windows and changed at each rebuild. Of 116 epochs with members, 53 were such changes. Three remedies were tried against the
balancer's closed-loop tests, and none was committed:

| after a plan that did not pay | result |
|---|---|
| double the patience | fails `follows_a_moving_hot_spot` |
| count only time already lost | 14 or 2 changes against 4 with wandering speeds, by when the rule applies |
| halve the trust in forecast gains | 9 changes against 10 with speeds redrawn at each rebuild |

The last ran in the middle third: four changes in 25 s, then none for 76 s, and 13 of 34 epochs, against 10 of 32 without it in the
last third. That is no evidence. No test world flapped as the real one did, so the cause is not understood. `--no-replan` avoids it.

**`status` read the whole log**, so on Ceph it went from 0.2 s at the start to 1.6 s at 750 records. It now reads the log's
two ends, and bisects for the epoch of the last commit. A test counts the reads; the second round has its time on Ceph.
The price is that `status` no longer notices a damaged record in the middle, which is left to `verify`.

**The 30 s has no room for a stalled store.** Silence counts only while the store answers, so a loss during Ceph's 13 s stall took
29.6 s, and a power cut of everything 31.5 s. Counting through the stall would evict sound machines, so it stays.

## The second round
The check was repeated on 4d5056e, again by someone who had written none of it, against the same undisturbed run of f90efc6. One
binary saw all 34 faults, and every promise was kept. In 21 of them the survivors reported their positions, and none moved.

To strike in the middle of a re-plan, a script on each machine read its own run's progress, and killed or paused the run and its
ranks when a re-plan's epoch was announced. All nine such epochs ended without a commit, and the next began at the same step. The
draw never paused a member that did not lead. A rehearsal of that script on 58c12fe, two minutes long, was not checked or counted.

**Plans still flap. Not fixed.** dffd9fe counts a plan as a mistake also when it is faster only on paper. Yet 50 of 97 epochs with
members were re-plans, against 53 of 116 before, and only four of the 50 came while busy loops slowed a machine. 31 came two windows
after the epoch before, which is the least that the balancer allows. Before any fault there were four in 61 s, after 2, 2, 5 and 13
windows, so patience does grow while nothing else happens. The likely cause, read from the code and not tested: only the leader's
balancer learns, so a new leader starts with the least patience, and a plan given up across a change of members is never counted
as a mistake. With a fault every half minute, that is most of the run. How often a long calm run re-plans was not measured.

`status` took 0.3 s at the start and 0.6 s at the end, with about 360 records (medians of 50 calls).

Not covered on real machines: MPI, a directory as the store, stored synapses on this commit, and `--min-machines`.

## Tests that had been changed
- *One-way cuts* had come to accept a reset as the cause, which let an end pass without a timer of its own. They now also run with
  resets dropped, and accept one only in the direction that is open. Without namespaces they passed silently; now they fail.
- *The simulation* excused any machine that had lost its ranks six times. The promise is six times without a commit, and that is
  now what it asks. The 10,000 schedules and the seed that had failed pass.
- *The balancer's tests* came to allow one late refinement (563dda6) and a retreat in two plans (b5ffe33). By reading, both still
  forbid flapping: the refinement must truly gain 2% and be followed by 200 windows without a plan, and going there and back would
  take three plans. But their world has one lasting balancer and independent noise of 5%, so they pass while real runs flap.

## The third round: hints, and the new engine
Someone who had written none of it checked c35c583, with five runs side by side on three Cephs, against one undisturbed run of the same
binary. All 121 faults left the promises whole, and so did 11 more on 752b073 and 6 on bcc6d53. Each machine followed a timetable and worked out the
victims from the log, so that half of the faults could strike the leader. Cuts were firewall rules that drop what arrives, and a power cut
was a cut and a kill. Twelve faults came from outside the VMs instead, and those that struck single machines or split them took as long.

Recoveries are now shorter than the error of timing them through `status`, so these were read from the log's own times.

**Detection is no longer the cost; the rebuild is.** With default options the median was 4.9 s and the speed under faults 70%, against
aims of 4 s and 80%. `--synapses auto` stored what repaid one build within the run, and these runs were launched for 400 s. But each
fault costs two builds, one for the loss and one for the return. The same run on the same machines with `--synapses drawn` took the same
0.7 s for a window, and gave 2.9 s and 86%. So storing gained nothing here. Since add3a1a it must repay within a biological second on a slow
network, and six faults with default options then gave a median of 2.5 s and a worst of 3.3 s. That was not repeated on 32 machines.

| also found | since |
|---|---|
| A needed machine that freezes for 9 s at each build stopped the run for good: no commit in 900 simulated seconds and 98 epochs, because its timeout grew only to 8 s. | It grows to 64 s (77525df). |
| Timeouts grew while the run only waited, so the next loss took 9 s and not 3, in simulation. | Only a silence that ends an epoch counts (77525df). |
| During a 3:3 partition with `--min-machines 4`, each hopeless epoch counted as a failure. A sound machine stayed out for 125 s after the healing. | All were back within 12 s of the last cut (752b073). A hopeless epoch is still written every 3 s. |
| After the switch to drawn synapses on 32 machines, three new plans took a window from 2.6 s to 4.5 s and then 3.1 s. Minutes later it took 1.4 s. So that run has no calm speed to compare with. | Not understood. |
| On one host, a one-way cut took three epochs and 8.8 s. Each failed epoch let in one more machine of the wrong side, as its earlier quarantine had run out. | Seen once. |
| `verify` took 144 s for 658 windows of 32 parts on Ceph, with its processor nearly idle. | |

By reading, no hint can change a result: it holds only counters that say when to read the store, and a sign of life that can delay an eviction
only until the heartbeat in the store is overdue.

**Tests that had been changed.**
- *A short pause* now sets the old timeout of 8 s, which is fair, since a pause of 5 s is meant to end an epoch now. Another test holds the
  default to a pause of 1.5 s.
- *The writes of 128 machines* may now be one for each machine and window. The first case passes with 1,289 of 1,300, so it is tight, but it
  left no limit in time: windows of 0.09 s gave 1,439 writes a second. A test of such a limit has been added.
- *The growth of the timeout* had lost its test. With no limit on it, and with none of the growth for leaders, the simulation's tests still
  passed (300 schedules, and none of those with 200 machines). Both have tests again.

Not covered: a machine destroyed under `halvard-full`, more than 32 machines, several ranks on a machine, MPI, and a directory as the store.
Nor was a machine lost while it stood by.

## The figures of the three rounds

Five runs of `halvard-medium --scale 0.25` went through **121 faults** on 6 to 32 machines, with Ceph as the store, at commit c35c583.
The machines were VMs on shared hosts, with a round trip of about 2 ms and processors that differ by up to a factor of two.

**The record kept all four promises.** Each run's spikes, 439 million in all, were those of one undisturbed process, in all that
`status`, `verify`, the ranged readers and a follower were told. Only calls that came while the store was stalled failed.

Three of the runs had a fault every 30 s: a kill, a power cut, a pause of 6 to 15 s, a machine cut off from everything, or a partition
with two sides or one way. Half of them struck the leader. The times are the log's own, from the fault to the first commit of the next
epoch, less the time of a calm window. The aims are a median of 4 s, a worst of 10 s, and 80% of the calm speed.

| machines | options | faults | window | rebuild | median | worst | of the calm speed |
|---|---|--:|--:|--:|--:|--:|--:|
| 8 of 2 cores | default | 20 | 0.7 s | 1.7 to 5.4 s | **4.9 s** | 9.3 s | **70%** |
| the same | `--synapses drawn` | 20 | 0.7 s | 0.1 to 0.3 s | 2.9 s | 3.8 s | 86% |
| 8 of 4 cores | `--placement area` | 20 | 0.6 s | 1.4 to 2.9 s | **4.5 s** | 6.4 s | **79%** |
| 32 of 1 core | `--placement area` | 20 | 1.3 s | 1.2 to 2.9 s | **4.8 s** | 6.9 s | **64%** |
| the same | also `--synapses drawn` | 11 | 1.4 s | 0.1 to 0.2 s | 4.0 s | 5.0 s | not measured |
| 8 others of 2 cores | default, at bcc6d53 | 6 | 0.9 s | 0.2 to 0.3 s | 2.5 s | 3.3 s | about 86% |

The figures in bold miss their aims. The new epoch began about 1 s after a kill, 2 s after a power cut or a pause, and 2.3 to 3.6 s
after a partition, on 8 machines as on 32. The rest was the rebuild: a long run stored this model's synapses, and built them again when a
machine was lost and once more when it returned. On such a network the default now draws them. The last row shows that, but it is
one short run, and its calm speed is taken from the windows between the faults.

The other cases ran on 6 machines of 2 cores with `--placement area`. Their times include a window, and a rebuild of 2 to 6 s.

| case | result |
|---|---|
| 15 minutes with three busy loops on each machine | nobody evicted |
| then one Ceph member paused for 11 s, and later all three | nobody evicted; 11.8 and 15.0 s between commits |
| a machine pauses for 6 s in every 12, eight times | it held the run up three times and was otherwise left out; 69% of the calm speed |
| `--min-machines 4`, a 3:3 partition for 60 s, healed while a member is cut off | no commit during the partition; the next after 9.1 s, or **11.5 s** if that member led |
| the same at 752b073 | 5.1 s, or **10.9 s** if it led |
| power cut of all machines, relaunched 2 s later | 7.9 s; 6.9 s on 8 machines and 10.7 s on 32 |
| UDP blocked | nobody evicted for it; then 9.6 s after a kill, 8.0 s after a partition and 13.8 s after a pause of the leader |
| a machine loses the store and nothing else | 20 s, whether or not it leads |
| 5% of packets lost | 1.4 times slower, and nobody evicted |

Two earlier rounds, of 51 and 34 faults on 8 machines, also kept every promise. They had the first engine and no hints, and the next commit
came after a median of 15.0 and 12.8 s, and at worst after 31.5 s.
