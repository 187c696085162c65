# A record names those 1, 2, 4… before it

**Decision.** Each record holds the checksums of the last multiple of 1, 2, 4 and so on before its number. Whoever reads an old record also reads the few that tie it to the last.

**The problem.** A run that is restored from a backup and goes another way has the identity of both branches, and a mirror can mix their records. Readers bisect the log, so they saw the seam
only if they read across it, and otherwise gave spikes of either branch.

| option | |
|---|---|
| the checksum of the record before | Proves nothing without reading all records since |
| the records exactly 1, 2, 4… before | The writer needs any earlier checksum, so it keeps them all or reads some for each commit |
| the last multiples of 1, 2, 4… | **Chosen.** They follow from the record before. The way from any record to the last is arithmetic, so it is read in the same round of calls |
| parts named by their content | A late deletion of an orphan would take its recomputed twin. A commit has its parts' checksums anyway |

The checksum is the CRC-32 that seals each record already. The enemy is an accident, since a writer can forge anything, and its place in the first 18 bytes lets a writer check its last record with a tiny read.

The search itself reads unchecked records. It only gives a number, whose record is then checked and must hold the step that was sought.

**Cost.** In a log of 5,000 records on a tmpfs, `status` took 28 ms against 22, and a short query 24 against 21, on a busy machine. Old formats have no such checksums, so their log is now
read whole and held to its rules: 0.4 s for that length.

**Test.** `any_read_of_a_mirror_of_two_branches_gives_the_last_record_s_history_or_fails` puts each of many stretches of one branch into the other, and reads each window.
