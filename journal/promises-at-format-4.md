# The promises under faults, before and after the first fixes of format 4

Two independent searches, by models that wrote none of the code, struck unchanged builds on one host and recorded what their clients were told. The truth was always one undisturbed process.
**Neither record has a wrong spike, a wrong weight or a lost commit.** Both broke promises about going on and stopping, and aimed cases of known bugs broke more.

| build | faults | commits | recoveries | handovers | answers of closed loops | spikes compared | cases of known bugs that failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| dba2d284 | about 1,080 | 4,065 | 530 | 162 | 34,813 | over 10 million | 115 of 222 |
| f2badacd | 717 | 2,756 | 357 | 76 | 26,597 | 42 million | 47 of 392 |

The faults were kills, stops, pauses, resets, lasting partitions, power cuts and failing calls on the store, on 3 to 6 or 40 machines. One run of each search was on Ceph.
The checkers flagged eight runs. Three showed bugs, four were faults of the harness, and in one `status` said `waiting` after the end, which was not traced.

The ids are those of [the guarantees](../docs/guarantees.md). Numbers count single checks.

| promise | dba2d284 | f2badacd |
|---|---|---|
| B1, R2, B4, B5: the same bits, each once | **broken:** [spikes committed twice](bugs/spikes-were-committed-twice.md) | kept in 2,088 commits |
| B3: durable commits | kept through 47 power cuts | kept through 34 |
| B6: no step on partial input | kept in 3,190 commits | kept in 2,088 |
| B14, D1: no commit is lost | **broken** by commands that delete; kept under faults in 3,660 | kept in 2,430 |
| B15: copies of lists stay | **broken** by failed reads | **broken** likewise |
| V3, V7: readers and followers | **broken** | **broken** by a shorter launch, and for a slow reader of weights |
| R10, M3: repeated launches | **broken:** a shorter one retires its run, and trimming loses runs | **broken** by the former |
| R6: forks | **broken** after live edits; kept in 667 commits | kept in 284 |
| K1: kept states | kept in 159 | kept in 51 |
| L1: a script's answers | **broken** after live edits; kept under faults | kept |
| L2, I5: a script's lost machines | **broken** by a frozen guest, and for 16 minutes by a cut | **broken** by the same, and a cut costs a minute |
| G1, G9, G10: partitions | **broken** by one aimed cut; kept in 50 random ones | **broken** in 3 of 166 random ones |
| G2: survivors keep their work | **broken** by a shorter launch | **broken** if that one leads |
| G14, G20: a failing store | **broken** by failed reads of a list | **broken** likewise, and by MinIO's quota |
| S1, G15, D10: stops | **broken** beside a loss | **broken** by an area that turns busy, a save that hangs, or a shorter leader; kept in 75 |
| S6, S7, T2: exits and reports | kept in over 11,000 | kept in over 11,000 |
| T1: `status` | **broken** for a script that is cut off | **broken** likewise |

**Not checked by either:** MPI, which the builds lacked; Slurm; real machines; the targets at scale (B7 to B11); whether the balancer chooses well; deleted objects that come back.
The promises about models, readers, sweeps and security got one to three cases each from the second search, or none.
