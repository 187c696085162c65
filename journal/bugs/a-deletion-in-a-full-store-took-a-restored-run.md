# A deletion in a full store took a run that was restored meanwhile

**How it showed.** `remove --retired NAME` began in a store that took no record. Its first deletions, or somebody else, made room, and a `restore` of that run succeeded. The deletion went on, and took the current run.

**Found by.** An independent test of the operator's tools. It was then listed as a limit: "nothing can be written that would tell either command of the other".

**Cause.** That argument overlooked that a full store still takes deletions, and that a deletion can be seen.

**Fix.** The missing header stands for the record, as a flag does in Dekker's algorithm. A deletion without a record reads the header, deletes it, and reads the run log again. If the run has moved, it puts the header back and fails.
A restore writes its record, and then looks for the header. If that is gone, it makes the earlier run current again, and fails. It also looks beforehand, so that it seldom interrupts a live run in vain.
The header's copy goes only after the deletion's second look, so `verify --repair` mends a run whose deletion is killed between the two steps. A header that a repair has put back meanwhile stops the deletion.

| option | |
|---|---|
| room in reserve for one record | It works only on a disk without snapshots, and only if no other writer takes the room first. A bucket counts its bytes too late |
| reading the run log before each batch of deletions | The batch after the last look still hits the restored run |
| the header's copy as the flag | Copies may rightly be missing, and any launch makes them anew |
| the header as the flag | **Chosen.** It works on S3 too, and needs no new file |

**A wrong guess.** At first a restore looked for the header only if its run was current afterwards. But a whole deletion can fit between its reading and its record, and the run then counts as lost at once. The store was left in doubt. The test found that.

**Test.** `test_of_a_deletion_in_a_full_store_and_a_restore_only_one_succeeds` gives each command whole before each of the other's first changes.

**Cost.** Two small reads for a restore. A retired run that has lost its header must be repaired before it can be restored.

**What is left.** A run of format 1 or 2 has no identity in its names, so its header has to go last, and cannot be the flag.
