# The promises under faults, before and during the fixes of format 4

Three independent searches, by models that wrote none of the code, struck unchanged builds on one host and recorded what their clients were told. The truth was always one undisturbed process.
**No record has a wrong spike, a wrong weight or a lost commit.** All broke promises about going on and stopping, and aimed cases of known bugs broke more.

| build | faults | commits | recoveries | handovers | answers of closed loops | spikes compared | cases of known bugs that failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| dba2d284 | about 1,080 | 4,065 | 530 | 162 | 34,813 | over 10 million | 115 of 222 |
| f2badacd | 717 | 2,756 | 357 | 76 | 26,597 | 42 million | 47 of 392 |
| acff6823 | 644 | 1,841 | 274 | 73 | 15,588 | 25 million | 23 of 400 |

The faults were kills, stops, pauses, resets, lasting partitions, power cuts and failing calls on the store, on 3 to 6 or 40 machines. One run of each search was on Ceph.
The first two checkers flagged eight runs. Three showed bugs, four were faults of the harness, and in one `status` said `waiting` after the end, which was not traced.

The third search also put back 1,155 deleted objects. Beside the faults in its row, it struck 114 jobs under MPI or between MPI and TCP with 84 faults, made 67 stops in turns with 238 kills and stops,
laid 106 lasting partitions, and failed calls on the store under 199 launches. Its checker flagged 17 runs: nine showed bugs, three gave leads, and in five the harness had made an invalid model.
Ten more ended by faults of the harness, and are not counted. Of its 23 failing cases, 16 were known issues and one was new. Six were matched by name to features or documents that had changed.

The ids are those of [the guarantees](../docs/guarantees.md). Numbers count single checks.

| promise | dba2d284 | f2badacd | acff6823 |
|---|---|---|---|
| B1, R2, B4, B5: the same bits, each once | **broken:** [spikes committed twice](bugs/spikes-were-committed-twice.md) | kept in 2,088 commits | kept in 1,930, 1,748, 3,589 and 322 checks |
| B3: durable commits | kept through 47 power cuts | kept through 34 | kept through 26 |
| B6: no step on partial input | kept in 3,190 commits | kept in 2,088 | kept in 1,719 |
| B14, D1: no commit is lost | **broken** by commands that delete; kept under faults in 3,660 | kept in 2,430 | kept in 2,091, and when deleted objects came back |
| B15: copies of lists stay | **broken** by failed reads | **broken** likewise | kept in one or two cases |
| V3, V7: readers and followers | **broken** | **broken** by a shorter launch, and for a slow reader of weights | **broken** likewise; kept in 9 and 1,736 |
| R10, M3: repeated launches | **broken:** a shorter one retires its run, and trimming loses runs | **broken** by the former | kept in 271 and 102 |
| R6: forks | **broken** after live edits; kept in 667 commits | kept in 284 | kept in 488 |
| K1: kept states | kept in 159 | kept in 51 | kept in 37 |
| L1: a script's answers | **broken** after live edits; kept under faults | kept | kept in 15,588 |
| L2, I5: a script's lost machines | **broken** by a frozen guest, and for 16 minutes by a cut | **broken** by the same, and a cut costs a minute | L2 **broken:** a cut costs a minute. I5 kept in 126 |
| G1, G9, G10: partitions | **broken** by one aimed cut; kept in 50 random ones | **broken** in 3 of 166 random ones | **broken** in 7 of 63 moving ones and 1 of 43 fixed ones, by [old cuts](bugs/old-cuts-hid-the-sound-side.md) |
| G2: survivors keep their work | **broken** by a shorter launch | **broken** if that one leads | **broken** once, [past the bound of kept spikes](bugs/kept-spikes-were-dropped.md). The 274 recoveries were not judged for it |
| G14, G20: a failing store | **broken** by failed reads of a list | **broken** likewise, and by MinIO's quota | **broken** in 8 of 199 launches by [a failed call](bugs/one-stale-handle-ended-a-launch.md), and by a silent fork on a full disk; live runs outlived 64 faults |
| S1, G15, D10: stops | **broken** beside a loss | **broken** by an area that turns busy, a save that hangs, or a shorter leader; kept in 75 | **broken** by [a slow handover](bugs/a-stop-missed-three-kinds-of-progress.md) or [a shorter spare](bugs/shorter-launches-got-in-the-way.md); kept in 110 of 111 |
| S6, S7, T2: exits and reports | kept in over 11,000 | kept in over 11,000 | kept in over 9,000 |
| T1: `status` | **broken** for a script that is cut off | **broken** likewise | **broken** likewise; kept in 366 |

**Not checked by the first two:** MPI, which the builds lacked; Slurm; real machines; the targets at scale (B7 to B11); whether the balancer chooses well; deleted objects that come back.
The promises about models, readers, sweeps and security got one to three cases each from the second search, or none.

The third search also judged these, at acff6823:

| promise | verdict |
|---|---|
| G8: a machine joins within seconds | **broken** beside [a shorter launch](bugs/shorter-launches-got-in-the-way.md). Otherwise 8 joins took 0.2 to 1.2 s |
| G16, G17: second and shorter launches | **broken** by a shorter one that leads; kept in 248 of 250 |
| Copies of a command form one run, or are refused | **broken:** [a second launch ended an MPI job](bugs/an-mpi-job-misjudged-its-nodes.md); kept in 99 of 103, and in 224 over TCP |
| A failure ends an MPI job, and leaves its store intact | **broken** by a node that cannot save, or is slow to compute a state; kept in 109. No hung thread or lost message was tried |
| TCP and MPI give the same spikes | kept in 287 |
| R2: the same synapses | kept in 192 |
| G5, G6, G7, D10: timeouts and windows | kept in one or two cases each. Kills took 0.2 and 0.8 s, silence 1.9 and 2.0 s, and a stopped rank 8.5 s. 29 windows had a median of 1.1 s |
| `verify` reads all, also beside a live run | kept in 586 |
| Each input and change is stored once, and acts | kept in 615 and 606 |
| A `rate_limit` stops a run | kept in 67 |
| Readers work on live runs, and digests cover all spikes | kept in 191 and 614 |
| Exit codes, and the fields of JSON | kept in 2,070 of 2,073, and in 1,589 |
| R11, I2, G23, and time in proportion | **broken** by known issues: streams of failures, single precision, a huge model that aborts, three cases of memory, large unions, and large reads in a resumed loop |

**Not checked by it:** Slurm; real machines; the targets at scale, but for one dry run of a rank in 19 MiB; the balancer's choices, although 73 handovers took place; ports; the figures of speed.
Removals, repairs, models, exports, front ends, sweeps and the rest of security got a few cases each, or none.
Apart from it, the checks under Slurm in `tools/clusters` passed once each on acff6823 and 8927ab8c.

## The check of 0fbf1a77

A model that wrote none of the code struck 32 runs of this build: four of the command, one of them on Ceph, and 28 closed loops on three machines. The faults were killed machines, ranks and scripts, stops, pauses, resets, cuts,
and a slow, full or failing store. Of the strikes, 204 came just after a fork or a change. **No answer was wrong, and no commit was lost.** Most checks cover only a part of their promise.

| outcome | promises, with the number of their checks |
|---|---|
| kept | B1 941, B2 45, B3 52, B4 1,546, B5 259, B6 691 |
| kept | G1 691, G2 532, G3 691, G4 691, G5 859, G6 699, G7 37, G18 4, G19 32, G20 4, G21 6,341, G22 153 |
| kept | R1 4, R11 114, R12 21, R16 200, R18 107, C1 4, C12 1, T3 137, T4 44 |
| kept | L1 15,515, L4 22, L5 to L7 5,637 each, L12 14 |
| **broken**, unless the harness is at fault | G9 and L2, by seven stalls. The checker filed them under G9 and L3; its 406 other checks of L2 and 379 of L3 passed |
| not checked | the other 128, among them all about deletions, backups, MPI and memory. The known issues break some of them |

### A stall under a launcher

Seven of 14 loops with a `launcher` and forks by `reset` stood still for at least 80 s and raised nothing. In six, `status` said `stopped`. Their answers were not compared. None of 14 with guests and no forks did so.
Each had a fork and then a killed machine, but so had most of those that ended well.

The guess is that `_Machines.make_folder` deletes the earlier folder of inputs at a `reset`, with the invitation in it, so that a machine which is started again with its old arguments cannot come back.
The harness's launcher tried that for ever, so the script never saw it end. No control without forks was run, and the last release was not tried. The guess [proved to be a bug](bugs/a-reset-deleted-the-invitation.md).
