# `prune` trusted the clocks of a file system's clients

**How it showed.** Where clients date their own files, `prune --older-than 90d --delete` deleted a new run whose machines' clocks were all 100 days behind.

**Found by.** The author of [the earlier fix](prune-took-a-new-run-for-old.md).

**Cause.** `prune` took the dates of files for a second opinion, also where they come from the same clocks as the dates in the log.

**Fix.** Such a run is, in every byte and every date, the run that right clocks made 100 days ago. So `prune` asks what kind of file system it is on. Unless that is known to have one clock, it keeps the runs that were chosen by age,
and says that `--trust-clocks` takes them. With that option the earlier checks still hold.

**Test.** `clocks::where_clients_date_their_files_a_run_is_pruned_by_age_only_if_its_clocks_are_trusted`. It replaces an expected failure that set the dates on a local disk, where no client could have.

**Cost.** On Lustre, GPFS, CephFS and any file system that is not known, pruning by age takes that option.

**Tried in vain.** `ctime` comes from the client there too. A probe file only shows the clock of whoever prunes. The dates of the model file or of the program are lower bounds, and old ones say nothing.
Counting from when `prune` first saw a run would delete nothing for 90 days.

**What is left.** A local disk has one clock, but if that was far behind and has since been set right, its runs seem older than they are. No second clock was there to ask.
One is left to try: a launch could record the boot id and the uptime of its host, which tell its true age on that host until the next boot.
