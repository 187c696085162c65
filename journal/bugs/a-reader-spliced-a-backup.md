# A reader spliced its run with a backup that had gone another way

**How it showed.** A backup was put back, and run on with another change. A `Run` of the first try then gave the spikes and rates of the second, and saved and forked that. `spikes` behind a slow pipe printed half of each, and ended with 0.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has the identity of its original, and readers went by that alone. They read old records again by their numbers.

**Fix.** A summary of the log gives a bookmark: the number and a checksum of its last record. Whoever has read older or newer records then looks whether that one is still there, and otherwise says that the run is gone.
Parts need no such look, since the records have their checksums. A `Run` also looks before it hands its identity to the command, and takes its bookmark along when it is pickled.

**Test.** `replacing::a_reader_gives_nothing_of_a_backup_that_has_gone_another_way` and `test_a_run_gives_nothing_of_its_backup_that_has_gone_another_way`.

**Cost.** One more record is read for each batch of up to 32, for each piece of news, and for each call in Python. A `Run` that has seen more than a backup holds is refused for all of it.

**Since then** the command gets the bookmark with the identity, so it also notices a swap just before its start: `test_the_command_does_not_take_a_backup_for_its_run`.
