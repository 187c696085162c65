# Ten doubts about stores, and what became of them

**Decision.** One of these was a bug with a fix, and two had been fixed before. The others lose nothing, or have no fix. They were collected from the manual and from the ends of this journal's entries.

| doubt | verdict | why | test |
|---|---|---|---|
| A late write replaces a record once a bucket has versions | [fixed](bugs/versioning-turned-fencing-off.md) | The repair takes the copy that the next record follows. If the replaced record is the last, nothing tells which of the two is right, and the record counts | `test_a_record_that_a_late_write_has_replaced_is_mended_from_its_copy` |
| A script trusts a machine after a `reset` to another store | [fixed before](bugs/a-script-trusted-the-path-of-an-earlier-store.md) | | `tests/package/test_restarted_machines.py` |
| A `Run` gives another history if a backup is swapped in just before its command starts | [fixed before](bugs/a-reader-spliced-a-backup.md) | | `test_the_command_does_not_take_a_backup_for_its_run` |
| A new record has no copy for a moment | no fix | No store creates two objects in one step. A copy that came first could be that of a writer who then loses the race, and would stand in for a record that never was. It takes a kill in that moment, and then the loss of that very file before the next launch or repair, both of which add the copy. The store is then that of a run which was killed a moment earlier | `test_a_run_whose_last_commit_is_lost_without_a_copy_says_what_it_lacks_and_is_completed` |
| A backup that is unpacked over a killed deletion counts as deleted | no fix | The store is, file for file, that of a deletion which has written its record and is about to take its first file. A command that made this run current could not know whether that deletion is dead. Nothing deletes the files unless the user names or confirms the run again, and it comes back without the folder `run-log` | `test_a_backup_that_is_unpacked_over_a_killed_deletion_is_named_and_left_whole` |
| A launch extends a log of over 128 records without reading the old ones | no bug | It needs none of them, and touches neither them nor their copies. Readers and `verify` name the damaged one, and a repair mends it afterwards as well as before. Reading all would make each launch slower with the run's length | `test_a_long_log_that_is_extended_past_a_damaged_record_loses_nothing` |
| Damage to a list reaches all stores that [share it](sharing-lists.md) | no bug | Each store has one copy, as without the link, and says so if that is damaged. A repair replaces the name, and never writes through it. But a neighbouring store is no backup of the list | `test_each_store_that_shares_a_damaged_list_says_so_and_is_mended_by_itself` |
| A state that is computed again is checked only by its spikes and samples | no bug by itself | It is a function of the model, the seed and the inputs, all of which have checksums. A wrong weight takes a second bug, or a machine that computes wrongly. A digest of the state in each commit would catch that, but it would have to be the same for any plan, and so cost a pass over each synapse at each commit. It was not built | `tests/operating/test_each_file.py` compares the weights after each repair |
| Whoever may read a store on S3 can read the secret of its hints, and in a directory can lock a heartbeat | no fix in a client | S3 gives rights by policy, which a writer cannot set, and a reader may lock any file that it may open. No result rests on a hint or a heartbeat, so both cost only time, and the table of trust says so. Signing hints with each machine's own key would close the first; it was not tried | none |
| A script's folder with a private key stays if its host dies | no loss | Only its owner may open the folder, and the key admits only to that script, which is dead. Nothing runs after a host's death that could delete it, and [a later launch cannot tell](bugs/a-killed-script-left-its-model-files.md) it from a live script's | none |
