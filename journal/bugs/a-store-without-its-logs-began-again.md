# A store that had lost all its logs began again in silence

**How it showed.** Without `headers`, `log` and `run-log`, a launch began at 0 beside the old parts. If only a fork's first state was left, it deleted that.

**Found by.** An audit of the known bugs, and shown by an independent search of the operator's tools.

**Cause.** Such parts could not be told from those that a paused machine writes after its run's removal, nor that state from the copy of a launch that died.

**Fix.** With [landmarks](a-paused-process-damaged-a-backup-again.md) no such parts stay, so a computed part of an unknown run is an error where no run is current. A launch marks the state that it copies, and no other is collected.

**Test.** `lost_log::nor_is_one_that_has_only_the_parts_of_a_run` and `a_fork_s_first_state_is_no_garbage_even_if_nothing_else_is_left`.

**Cost.** Two more listings when an empty store is opened, and two calls for each fork. Stray parts of the earlier release now need `remove` or `--overwrite`.

**What is left.** Parts of the formats 1 and 2 have no identity, and are not noticed. Lists that are all that is left of a run are still collected.
