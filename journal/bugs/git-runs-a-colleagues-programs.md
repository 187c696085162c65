# Running a model ran a program that came with it

**How it showed.** `ranvier run theirs/model.toml` executed a program of the model's author, with the user's rights. It took an unpacked archive whose `.git/config`
had `core.fsmonitor` or a clean filter, a clone with a bare repository inside it, or a file named `git` beside the model while `PATH` had an empty entry.

**Found by.** The audit of e943d4d.

**Cause.** For the provenance, a launch ran `git status` in the model's folder. That command obeys the settings of whatever repository it finds there.

**Fix.** The repository is read in our own process, by libgit2, which has no file system monitors, external filters or hooks: `launch/git.rs`. Switching the settings off
on git's command line was not tried, since a filter can have any name, and the next version of git may have another such setting.
The only other programs that Ranvier starts by name are `sbatch` and `squeue`, in the user's own working directory.

**Test.** `reading_a_repository_starts_no_program_that_it_names`. The records were compared with those of `git` for worktrees, submodules, packed references, SHA-256, reftable, and shallow,
partial and shared clones. The commit was always the same. But a sparse checkout and an untracked file in a submodule counted as changes, which is mended:
`a_sparse_checkout_and_untracked_files_in_a_submodule_are_no_changes`.

**Cost.** One more C library in the build. A file that a filter keeps, as in git-lfs, counts as changed once its time differs from the index's, and so does a working
tree that libgit2 cannot compare. A repository that libgit2 cannot open is not recorded.
