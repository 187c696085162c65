# A new leader with another `--window` dropped all steps since the last commit

**How it showed.** A machine joined with another `--window`, and took over when the leader was lost. A stop then committed 0 of 14,000 ms.

**Found by.** An independent test of clusters under faults.

**Cause.** Each epoch had the windows and kept states of its leader's launch. Ranks cannot go back to end a window at a step that they have passed, so the leader refused the recovery if neurons had moved since the last commit.

**Fix.** An epoch that goes on with uncommitted steps has the windows and kept states of the one before. The leader's own come into force with the first epoch that begins at a commit. The refusal is gone.

**Options.** Changing to the new windows at the next commit would take another epoch, for options that the run would have ignored anyway had its leader lived. Kept states [do get that epoch](a-new-leader-never-kept-its-states.md).

**Test.** `a_new_leader_with_other_windows_costs_a_stop_no_step` in `crates/epoch/tests/simulation/other_launches.rs`.

**Cost.** None.
