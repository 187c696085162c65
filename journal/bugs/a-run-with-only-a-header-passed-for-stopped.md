# A run that had only its header passed for stopped, and could be removed

**How it showed.** Three machines had been copying a live parent's state on Ceph for five seconds. In the moment after one of them had written the fork's header, `status` said `stopped`.
`remove`, `prune` and `--overwrite` found no machine then either, and would have gone ahead. Nothing is committed at that point, and the machines begin anew if their header goes. But a fork of a live run then starts from a later state, and machines that have begun an epoch meanwhile end.

**Found by.** The fault campaign, with the seed 120001 in `s3-stages`.

**Cause.** A heartbeat is named after its run, so a machine that waits for a run to be made can post none until it has seen the header, and it looks once a second. Before the first epoch the log names no machine that could be missed.

**Fix.** For an outsider a run without an epoch is in doubt, like one whose heartbeats are lost. It is watched for three heartbeats before it counts as stopped, or as free to be removed.

**Test.** `forks::a_fork_is_live_from_the_moment_that_it_has_a_header` in the simulation. `a_run_that_nobody_has_begun_is_soon_known_to_be_stopped` is the other side.

**Cost.** A run that never had an epoch, since its launch ended in that moment, takes `status` 3 s, and each check before a removal as long. A launch whose machines are all paused for those 3 s is still missed.

**Tried in vain.** On paper: posting a heartbeat before the header. A launch that is killed or refused would leave it in a place that has no run, and the others do not know which identity will win.
