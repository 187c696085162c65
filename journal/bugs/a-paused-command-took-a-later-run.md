# A command that was paused before it looked took a later run

**How it showed.** A launch with `--overwrite` or a removal that was paused at its start retired or deleted a run which had begun meanwhile. The campaign avoided the case.

**Found by.** An audit of the known bugs.

**Cause.** A command learns which run it means only by its first look at the store.

**Fix.** Before it replaces or deletes, a command compares two spans of time: its own age by the monotonic clock, and the age of the current run by the store's clock. If the run is surely the younger, it refuses.
No two clocks have to agree, and a wrong one can only cause or miss a refusal.

**Test.** `pausing::a_command_that_is_paused_before_it_looks_spares_a_run_that_has_begun_since`.

**Cost.** A replacement or a removal reads the whole run log. Of two different launches that are given together, the slower may now be refused where it retired the other.

**What is left.** A run that begins within 2 s of the command on S3 or 50 ms in a directory, and file systems whose clients date their own files. A requeued job is a new command. What it retires stays whole.
