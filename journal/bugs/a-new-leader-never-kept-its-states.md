# A new leader never kept the states that only its launch asked for

**How it showed.** A machine joined with `--keep-state-every`, and the two others, which lacked the option, were killed. It ran alone through 22 commits, and kept no state.

**Found by.** An independent test of the fix for [a new leader with other windows](a-new-leader-with-other-windows-dropped-the-work.md), which had caused it. No release has it.

**Cause.** An epoch that goes on with uncommitted steps inherits the states to keep. The leader's own were to come into force with the next epoch, and a calm run has none.

**Fix.** A leader that is to keep other states than its epoch does closes that epoch at once, as for a stop. The inherited steps are committed, and the next epoch begins at that commit with the leader's schedule.

**Options.** A rollback would keep the states among the inherited steps too, but a stop would lose those steps again. Adding the leader's steps to the inherited schedule needs an interval with a first step, which the log cannot express.

**Test.** `a_new_leader_keeps_the_states_that_only_its_launch_asks_for` in `crates/epoch/tests/simulation/other_launches.rs`.

**Cost.** One more commit and epoch. Up to that commit, the states are those that the earlier leader was asked to keep.
