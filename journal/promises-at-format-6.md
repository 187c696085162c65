# The promises under faults, with the store's format 6

A model that wrote none of the product's code ran all 80 scenarios of the fault campaign against the build e2e00389d, and added five of them for this check. It recorded what clients sent and got, and compared that with one undisturbed process.
**No record has a wrong spike, weight or answer, and no commit was lost.** Two promises were broken: a stop dropped uncommitted steps, and a machine that paused got neurons back.
[A repeat on the build 4ae2e80c1](#the-repeat-after-the-fixes) met neither again, and no wrong result or loss. But G7 is still broken where the pausing machine is the only one that computes.

| runs | on Ceph | faults | recoveries | handovers | commits compared | reads compared | digests of weights | answers to scripts | spikes |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 96 | 14 | 1,595 | 838 | 523 | 6,011 | 20,398 | 3,383 | 27,154 | 62 million |

Most runs had 60 s of faults and the seed 82257; repeats had the seeds 40913 and 82258 to 82261. All shared 8 cores of one host, whose 32 cores had a median load of 116. So the times here say little about speed.
To show that it can fail, the checker also falsified its own records 3,941 times, and noticed each.

## The table

The ids are those of [the guarantees](../docs/guarantees.md). B1 and B3 to B6 are Ranvier's basic promises, and B7 to B11 its aims at scale. *Kept* means that no breach was seen in the checks named.

| promise | verdict | evidence |
|---|---|---|
| B1, R2: the same bits | kept | 6,011 commits, 27,274 statements of totals, 3,383 digests of weights and 113,255 bins of signals, under random ranks, threads and exchanges. One kind of CPU |
| B3: commits are durable | kept | 17 power cuts of all machines and the disk |
| B4, D1: each spike once, and records never change | kept | 2,323 epochs, and each record read again at the end |
| B5, V3, V7: readers get committed output in order | kept | 20,398 reads and 291 followers. 173 reads were refused, all while the store was away or damaged |
| B6: no step on partial input | kept | 3 pauses within the timeout, during which nobody advanced, and all commits above |
| B14, B15, D2: nothing committed is lost | kept | 1,689 runs of `verify`, and repairs and forks from the stored inputs of scripts |
| B16: an old or empty disk | kept | A machine keeps no state, so each of 2,455 launches began empty. Six came back with an old copy of the store, and neither run disturbed the other |
| D5: repairs | kept | 18 repairs of lost or damaged parts beside other faults, and one after each closed loop |
| R6, K1: forks, replays and kept states | kept | 17 forks of live runs, 32 forks of kept states, 66 kept states, 271,078 replayed samples and 4,907 replayed variables of synapses |
| R10, W1, I3: repeated scripts, sweeps and changes | kept | 34 stages, 72 rows of sweeps, and 23 changes beside a machine with the old model |
| M1 to M4, N2, N4, B13: retiring, restoring and deleting | kept | 13 overwrites of live runs, 10 restores, and 33 removals and prunings beside a live run |
| L1 to L3: closed loops | kept | 27,154 answers, also through kills of the script |
| G1, G9: the run finishes | kept, but late in 9 runs | 73 lasting partitions. [The late runs](#runs-that-ended-late) were slow, and did not stall |
| G2: survivors keep their work | kept | 43 losses were judged for it, and none caused a rollback. The next commit came a median of 1.7 s after a kill, and at worst 11.3 s. That does not test the bound of 2 to 4 s |
| G3, G14, G20: no eviction or error for a failing store or hints | kept | 9 outages judged for evictions, and over 10,000 calls on the store that failed or were delayed |
| G5, G6, G8, G10, G13, G17, G24: kills, joins, spares, durations and memory | kept | 523 handovers. Three moves went through the store, all for lack of memory |
| G15: one machine cannot use the store | kept | 8 cases. Where writing failed, the next commit took 16 to 20 s |
| G25: a starved leader | kept | one case, among 20 machines |
| G7: a machine that pauses | **broken** | [It got neurons back](#a-machine-that-paused-got-neurons-back) in 1 of 3 spells of pauses. That cost only time |
| S1, S2: a stop commits every step | **broken** with coupled neurons | [A joining machine left at once.](#a-stop-met-a-joining-machine) 479 of 481 judged signals kept the promise |
| S3, S4, S6, S7: stops and exits | kept | 908 signals. No save was slow enough to test a stop of over 25 s |
| T1 to T3: `status` | kept | 24,548 answers |
| I5: NaN and `rate_limit` | kept | 9 runs into NaN, and 7 within one spike of their limit |
| D10: a failure loses at most two windows | not checked directly | Only that commits go on in calm runs |
| B7 to B11: scale | not checked | The largest run had 40 machines |
| R11, I2, N15, D9, L4 to L6, S8, G11, G12, G16, G22, G23 | not checked | The campaign has no judge for them. Neither has it for MPI, Slurm, real machines, or trust beyond damaged frames and garbage at ports |

## The new features

| feature | scenario | faults | compared |
|---|---|--:|---|
| gap junctions, graded synapses and rate units | `coupled`, `coupled-stops`, `coupled-loop` | 92 | 293 commits and 6,440 answers |
| passes on a clock, and summed variables | `clocked` | 29 | 245 commits |
| a delay of 0 | `undelayed` | 20 | 188 commits |
| the last two with own rules, their traces, and values for each synapse | `combined` (new) | 22 | 297 commits |
| the device for Brian | `brian` (new) | 42 | 3,313 answers and 7 stores |
| plans by measured delays | `measuring` | 21 | 42 commits, after 10 such plans |
| replay by machines that stand by | `many-heirs` (new) | 23 | 40 commits. Up to six heirs shared a replay, and some of them were lost during it |
| `rate_limit` | `runaway` (new) | 7 | 7 verdicts and stores |
| an old copy of the store | `old-disks` (new) | 20 | 149 commits and 6 copies |

`idle-heirs` was meant to reach the shared replay, but on a busy host the planner rightly gives its model to one machine. `many-heirs` has four tightly wired areas and ten machines, so six stand by.

## What was broken

Neither fix was part of e2e00389d.

### A stop met a joining machine

All machines of a coupled model got SIGTERM just as a third joined. They exited with 75, and dropped the whole window. With one long window, a signal at the moment of the handover's record lost 264 to 500 ms in 7 of 7 tries.
A signal 20 ms later lost nothing, and neither did a model without coupling. The joiner had not read that record yet, and so left at once. The leader took that for a loss, from which coupled models cannot recover. The fix is 7242831f4.

### A machine that paused got neurons back

It paused for 1.2 s of every 1.6. An ordinary new plan took all its neurons before the rule for such machines had acted, and only that rule began a probation. So a plan 44 s later gave it neurons again. The fix is d316b5c58.

## Findings that were not the product's

### Runs that ended late

A scenario ends with 30,000 to 40,000 steps under a lasting partition, and allows 120 s for them. Nine runs missed that, among them `crowd --seconds 60 --seed 7`, which had missed it once before.
`crowd` committed about every second, at 200 steps a second both before and after the partition. Without any fault its 20 machines took 80 to 130 steps a second on the same cores.
For 2,000 steps of a simpler model they needed 14 to 15 s, and those of 3e61681d 12 to 14 s, in three turns each.

The others also advanced throughout, where the slowest exchanges spikes in every step and once took 17 s for a recovery. All nine finished, after the campaign had killed the machines that it found late, and had the right results.
The limit stays as it was. The finding now gives the run's pace and its longest standstill.

### The others

| finding | cause |
|---|---|
| A machine in `clocks` died of SIGSEGV after its stop was committed | The kernel names an instruction of `sem_wait`. Ranvier imports no semaphore function, and libfaketime, which skews the clock there, does |
| A Python reader got "other rows" of a run that was being forked | The checker knew a parent only up to its fork, and a slow reader saw later commits. That answer was not kept, but a reader slowed by 4 s gave three such findings. Leaving out the rows beyond the fork ended them, but would have let wrong ones pass. So the undisturbed run now repeats the parent to its last commit, and those rows, commits and weights are judged too |
| A Brian script went on after Ctrl-C, and its next start was refused | Brian's first Ctrl-C ends only the present run, so the script went on from an earlier time. Refusing the uninterrupted script there is right. The scenario now turns that feature off, and passes with the same seed |

The table's counts leave out that Brian run, and the first drafts of the new scenarios, whose own checks were wrong.

## The repeat after the fixes

Another model, which also wrote none of the product's code, ran 32 of the 80 scenarios against the build 4ae2e80c1, each with 60 s of faults and the fresh seed 45965.
`coupled-stops` also had the seed 45966, and `stutter` the seeds 45966 to 45970 and the 82257 that had failed. No run was repeated or left out of the counts. Ten at a time shared 20 cores, at host loads of 75 to 220.
**The checker had no finding, and no run ended late.** It noticed all 1,806 falsified records.

| runs | on Ceph | faults | recoveries | handovers | commits compared | reads compared | digests of weights | answers to scripts | spikes |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 39 | 2 | 817 | 317 | 278 | 2,084 | 8,782 | 1,533 | 25,514 | 37 million |

| promise | verdict | evidence |
|---|---|---|
| S1, S2: a stop commits every step | kept | 238 judged signals. A stop aimed at a joining machine lost nothing in 7 of 7 tries. Under the same load e2e00389d lost the whole window in 7 of 7 |
| G7: a pausing machine gets no neurons back | kept | Plans emptied it in 14 of 19 spells, and it got none back. Only three of these were ordinary plans, the case that was fixed, and the longest of them was followed by 20 s of pauses |
| G7: a pausing machine is relieved | **broken** | [Not where it computes alone.](#a-pausing-machine-that-computes-alone-is-not-relieved) That costs only time |
| B1, R2, B4, D1, B5, V3, V7, T1 to T3 | kept | The counts above, 121 followers and 10,446 answers of `status` |
| B3, B14 to B16, D2, D5 | kept | 7 power cuts of all machines, 630 runs of `verify`, 7 repairs and 4 old copies of the store |
| R6, K1 | kept | 5 forks of live runs, with 23,849 steps of parents beyond their forks, and 10 forks of kept states |
| L1 to L3 | kept | 25,514 answers, also to Brian scripts |
| G1, G9, G2 | kept | 31 lasting partitions, and 16 losses judged for a rollback. The slowest next commit after a loss took 27 s, so the bound of 2 to 4 s is again not tested |
| R10, W1, G15, NaN, skewed clocks, and all that the first check left out | not checked | Their scenarios were not among the 32 |

### A pausing machine that computes alone is not relieved

The timelines of `stutter` show it, but the checker does not: it asks only whether the machine still has neurons after 40 pauses, and cuts most spells short at 10.
With the seed 45966 an ordinary plan gave *all* neurons to the pausing machine, 5 s into its spell. It computed alone for 27 s while five stood by, and lost its neurons only after 43 s. In three spells of 10 pauses a machine that had begun alone kept its neurons too.

To reproduce it, launch three machines with a model so small that one computes it all, and pause that one for 1.2 s of every 1.6. In one of two tries it still computed after 40 pauses, at 7,800 steps a second instead of 43,000.
In the other an ordinary plan emptied it after 8. Release 3e61681d kept it too, in its one try, so the fault is not new.

The likely cause, from reading `crates/plan/src/balance/charges.rs`: a machine is charged only the waiting of others that compute, so one that computes alone is charged nothing. It is not fixed.
