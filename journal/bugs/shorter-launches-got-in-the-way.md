# A shorter launch got in the way of a long window

**How it showed.** Each time the ranks had passed that launch's end, and had not committed it.

- Below `--min-machines` a stop took such a spare in, and committed nothing.
- As the leader it exited with "a record was refused" when a machine joined.
- While it waited, no other machine could join.

**Found by.** An independent search of the cluster under faults.

**Cause.** An epoch ends with its shortest launch. Only recoveries with enough machines allowed for that.

**Fix.** A stop is saved by the sound machines alone whenever they can, and not only when that takes turns. A handover ignores the end of a leader that it has passed, as a recovery does. And such a launch is not counted among those that join.

**Test.** `below_min_machines_a_stop_does_without_a_shorter_spare`, `a_machine_joins_beside_a_launch_whose_end_has_been_passed` and `so_it_does_if_that_launch_leads` in the simulation.

**Cost.** None.
