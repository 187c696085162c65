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

**One clock that was behind.** A local disk has one clock, and if that was far behind and has since been set right, its runs seemed older than they were. The uptime is a second clock, which nobody sets.
An epoch names the boot id of its leader and the tick at which that began, also in stores of dba2d284. So `prune` keeps a run whose leader this host has begun too recently. `--trust-clocks` overrides that, for a virtual machine that was frozen.
The test is `clocks::the_uptime_spares_a_new_run_if_the_only_clock_was_behind`. The other tests had made their old runs in just that way, and now make them under another host's name. It costs one more reading of the log's end.

**What is left.** After a reboot, or from another host, no clock is left to ask: such a run is in every byte and date one that a right clock made long ago. An unknown boot id cannot count as doubt, since most old runs have one.
