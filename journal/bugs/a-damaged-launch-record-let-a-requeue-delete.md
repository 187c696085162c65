# A damaged record of a launch let a requeued job delete a run

**How it showed.** A user extended a job's run while the job waited to be started again. One bit flipped in the answer with the record of that launch, and the job's `--overwrite` deleted the run. A record that was damaged at rest did the same.

**Found by.** A tester of [another fix](a-damaged-answer-deleted-a-record.md).

**Cause.** A record that failed its checksum was left out after one read. That suits `status`, but the job took the remaining launches for all.

**Fix.** A sealed object that fails its checksum is read once more. If a launch's record stays unreadable, a job that has been in that store before does not delete the run. It also lists the launches twice, since a damaged name hides a record altogether.
Other reads that were believed at once now take the second look too: the first record, the kept model, and the records that tell a lost log from the rest of a removal. A damaged heartbeat already refused a removal.

**Test.** `a_bit_that_flips_on_its_way_hides_no_launch`, and `so_it_does_if_the_record_of_that_launch_is_damaged` in `requeueing.rs`. The second listing and the other reads have no test of their own.

**Cost.** A second read of what is damaged. A requeued job reads the launches of a run twice before it replaces that, and has to be submitted anew if one of its own records is damaged.

**Tried in vain.** Nothing. Other listings have no checksum and are still taken as they come.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
