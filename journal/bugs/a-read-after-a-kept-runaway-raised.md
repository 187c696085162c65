# A read after the kept steps of a runaway raised in one pass, and answered in the next

**How it showed.** A script repeated its failed call to keep the steps, and then read a voltage to decide how to calm the network. That raised a `RunawayError`. Run again, the same read answered.
The same test found that a script was refused if it had ended between its calming and the next commit, and had first taken some of the wild steps by `advance`.
And if it had ended there after keeping the whole stretch, its wild model went on past the verdict in the next pass, since the launch logged it as a change.

**Found by.** The seeded test of disturbed scripts, in its first campaigns.

**Cause.** A read needs a launch, and none opens a run that has just run away. The second pass had later steps, and answered by a replay. A launch that had failed so was also kept for the next read.
In the other case, `run` left the comparison to its launch, which took the logged change for another history although that had computed no step.

**Fix.** Such a read loads the saved state on the script's machine. A launch that has never opened is dropped. `run` follows the store up to a change without steps, and launches from there. The controller judges a kept stretch itself, before any launch.

**Tests.** `test_a_script_that_has_kept_the_steps_of_a_runaway_can_read_the_network` and the two before it, in `tests/package/test_runaways.py`.
