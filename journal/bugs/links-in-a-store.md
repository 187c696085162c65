# A link in a store led commands to files outside it

**How it showed.** With `log-checkpoints` a link to another store's `log`, a repair, `prune` or an extension deleted that log. A note that was a link put a private file into
a report. A folder that was swapped for a link just after it was made gave the group the right to write the user's home. One named pipe hung `list` for a whole shared folder.

**Found by.** The audit of e943d4d.

**Cause.** The directory backend joined the root and a key into a path, and the kernel followed every link on it. Keys could come from the log, with `..` in them.

**Fix.** The backend opens the root by its path, which may be a link, and from there one name at a time with `O_NOFOLLOW`. Every call acts on a name in a folder that is
already open, so no swap between a check and a use can redirect it. Only plain files are read. A key with `..` is refused, and so is a record that names a part with a `/`.
`openat2` would do this in one call, but the kernels of many clusters are older.

Two ways round that were found afterwards. The root itself could be a colleague's link to a private run, which `--overwrite` then replaced. A sweep looked for such links only
when it began, perhaps days before a run's turn. Now nothing is written or deleted through another user's link, unless the folder that it leads to is that user's. And a file of
holes, 4 TB long, aborted `list` where the pipe had hung it. It is now an error of that store alone.

**Test.** `crates/store/tests/store/links.rs`, and `a_file_that_no_memory_holds_does_not_end_the_list_of_a_shared_folder`. Two tests in `system_calls.rs` knew that a read opens a whole path. They now expect each folder on the way, and let each of those opens fail.

**Cost.** One or two more `open`s for each call, which on NFS are round trips. A store whose files or folders are links, as after `cp -rs` or in git-annex, is refused with the
name of the link. Put a link in the place of the whole store instead.

**Found later.** [Links further up a store's path were followed](a-link-on-the-way-to-a-store.md), and [a file of holes was read whole](a-file-of-holes-filled-the-memory.md) if the kernel granted the memory.

**Tried in vain.** The listing of `nix` 0.30 takes a failed read of a folder for its end, which would have passed for a shorter log. Version 0.31 does not, and
`a_folder_that_cannot_be_listed_is_not_an_empty_one` pins that.
