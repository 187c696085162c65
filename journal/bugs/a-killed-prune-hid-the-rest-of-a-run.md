# A `prune` that was killed hid the rest of a run

**How it showed.** `prune --delete` was killed after it had taken a run's headers. Its spikes and state stayed, and `list` and every later `prune` found nothing there.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Only a header makes a folder a store, and the removal's mark kept the rest from counting as a lost log.

**Fix.** `list` and `prune` warn of a place that has such a mark and no header, and give the command that deletes it.

**Test.** `the_rest_of_a_run_whose_pruning_was_killed_is_named_by_the_next` in `catalog.rs`.

**Cost.** A few listings for each folder that is no store, but holds one named `spikes`, `state` or `probes`.

**Tried in vain.** On paper: having `prune` delete it. No filter can judge a run without its header, and a backup that is being put back there looks the same.
