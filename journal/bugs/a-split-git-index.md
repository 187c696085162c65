# A split or a sparse git index counted as uncommitted changes

**How it showed.** A launch from a clean repository was recorded as `modified` after `git update-index --split-index`, or in a checkout with `--sparse-index`.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** libgit2 cannot read such an index, and what could not be compared counted as changed.

**Fix.** The record says what is known: it has the commit, and `modified` is null. `status` says that the files could not be compared.

**Test.** `an_index_that_cannot_be_read_leaves_open_whether_there_are_changes` in `crates/cli/tests/processes/catalog.rs`.

**Cost.** Such a launch does not record whether there were changes.

**Tried in vain.** `gix-index` read such an index for libgit2, at the price of about 40 more crates. But a repository may be a colleague's. A split index that named itself as its
shared part made that reader overflow its stack, which aborted the launch, and one that named a pipe cost the launch its record. The test has the first of these.
