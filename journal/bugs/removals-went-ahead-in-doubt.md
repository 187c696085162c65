# Removals went ahead when they could not tell what they deleted

**How it showed.** `remove --retired` deleted the current run too if the run log's first record was gone, or in a mirror of a store of format 3. It also deleted the parts of a stage that was being computed again.
`remove` deleted a live run if a bit of the run log had flipped. A live run of format 3 was retired, went on, and was then deleted while it ran.

**Found by.** An independent search of the operator's tools.

**Cause.** A store in which nothing told which run was current was described as one with only retired runs, and each caller had to know that. `--retired` meant all but the current run.
Only the current run was asked for signs of life, and a damaged run log was deleted before that.

**Fix.** Every deletion of a run is now a `Removal`, which is planned without a change to the store. The plan fails under doubt, and names each run that a machine could take further: the current one, those of
old formats, and all if the run log does not tell. It is carried out only if none of those shows life, and while the store still has just those runs. `--retired` means the retired runs, and no file that the
run log does not explain. A stage that is computed again is announced there as a draft, and is garbage only once another run has begun. A live run of an old format is not retired.

**Test.** `keeping.rs`, and the two tests of drafts in the store's `runs.rs`.

**Cost.** What a removal that was cut short has left stays until it is repeated, and what a killed draft has left until the next run begins.

**Not done.** A retired run of format 4 is not asked for signs of life. Its machines end at their next look at the store, and cannot sign off, so each such run would need `--force`.
A machine of an old format that is only silent does not prevent its run's retirement, since the only way out would be to delete the run. It does prevent the deletion.
