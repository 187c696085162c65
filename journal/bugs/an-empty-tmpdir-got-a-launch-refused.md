# An empty `TMPDIR` got a launch refused

**How it showed.** With `TMPDIR=`, a machine that could not hold the model alone was refused: "cannot make a file in TMPDIR ()".

**Found by.** An independent test of the fix for [paging under limits](a-stop-could-not-page-under-limits.md), which had caused it. No release has it.

**Cause.** Rust's `env::temp_dir` gives an empty path then. A name that is joined to it still works, but the heap had begun to open the folder itself.

**Fix.** All that pages takes its folder from `paging_folder`, for which an empty `TMPDIR` is unset.

**Test.** `tests/package/test_paging_folder.py`.

**Cost.** None.
