# A stop could not page under `ulimit -v` or `ulimit -f`, and dropped its work when paging failed

**How it showed.** Two machines ran under a limit of 64 GiB on the address space. One was killed and the other stopped. It committed nothing, and blamed `TMPDIR`.
Under a limit on a file's size, the rank died of SIGXFSZ. A `TMPDIR` that did not exist showed only at the stop.

**Found by.** Two independent tests: of large runs, and of Ranvier against Linux's limits.

**Cause.** The [paged heap](../paging-for-a-stop.md) mapped 4 TiB of one file at once, and the limit counts a mapping at its whole length. Any failure to open it restarted the ranks, which held the work to be saved.

**Fix.**

- The heap reserves addresses as it grows, an eighth more each time, and goes on in another file when one has reached its limit.
- A machine that cannot hold the model alone tries to open such a heap at its launch, and is refused if that fails.
- A rank that cannot open it at the stop keeps its work, and tries again in the next epoch.

**Options.** Reserving whatever the limit leaves would take that from the ordinary heap for good, also after paging has ended. One mapping for each 4 MiB would reach the kernel's 65,530 mappings at 256 GiB.
Going on in ordinary memory would pass `--memory`. Refusing every launch without a `TMPDIR` would stop runs that can never need to page.

**Tests.** `so_it_does_under_limits_on_the_address_space_and_on_the_size_of_a_file` and `the_folder_for_paging_is_tried_at_the_launch_and_its_failure_at_a_stop_drops_no_work` in `crates/cli/tests/processes/recovery.rs`.

**Cost.** While the heap is in use, freeing a block looks through some tens of address ranges.

**Still open.** A disk that fills while the heap grows ends the rank, and its work with it. An allocator can only fail or wait, and room cannot be set aside at the launch without taking twice the run's memory from every machine's disk.
