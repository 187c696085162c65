# `prune` took a new run for old

**How it showed.** A run that was made a moment before, by a leader whose clock was 100 days behind, was deleted by `prune --older-than 90d --delete`.

**Found by.** The audit of e943d4d.

**Cause.** A run's age was the difference between its leader's clock and that of whoever pruned.

**Fix.** The dates in the log still choose the runs, as for `list`. But a run is deleted only if `Store::time_since_last_record` agrees, which takes both times from the store: on S3 the last record's
`Last-Modified` and the service's `Date`, and in a directory the dates of that record and of an empty file that is made for the purpose. That also covers `--newer-than`, and a clock that is ahead.
A file system that lets each client date its own files has no clock of its own to ask. There a leader's wrong clock is in the file's date too, and is not noticed.

**Test.** `clocks::a_run_is_pruned_only_if_its_store_also_finds_it_old`, and `test_a_run_is_pruned_by_the_age_that_the_service_gives_it` on Ceph.

**Cost.** A few more calls for each chosen run. A copy that did not keep its files' dates counts as new, and a store that does not even take an empty file is kept. `ranvier remove` takes either.

**Found later.** Where clients date their own files, the parts of the last state bear the clocks of all machines that computed. So the newest of them counts too, and one right clock spares the run.
A run whose files are all dated before 2024 is spared as well, since that is what a clock shows that has lost its time. This costs one call for each part of that state.
The test is `clocks::where_clients_date_their_files_one_right_clock_or_an_absurd_date_spares_a_run`. The older test now dates all files of its old run, and not only the records.

That still [rested on one of those clocks](prune-trusted-the-clients-clocks.md).
