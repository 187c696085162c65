# A split or a sparse git index counted as uncommitted changes

**How it showed.** A launch from a clean repository was recorded as `modified` after `git update-index --split-index`, or in a checkout with `--sparse-index`.

**Cause.** libgit2 cannot read such an index, and what cannot be compared counts as changed.

**Fix.** `gix-index` reads it then, and libgit2 is given the same entries in memory, with the folders that a sparse index leaves out filled in from their trees
(`launch/git_index.rs`). That library reads only index files, so nothing that the repository names is run.

**Test.** `a_split_or_a_sparse_index_tells_whether_there_are_changes`, with both hashes. It also edits, adds and deletes a file.

**Cost.** About 40 more crates in the build. Comparing the files with the last commit would need none, but would miss a file that is added and not yet committed.
