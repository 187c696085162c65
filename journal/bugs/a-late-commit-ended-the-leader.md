# A commit that landed late ended the leader

**How it showed.** The leader exited with "epoch 3 ends before it starts". Its append of a commit had timed out, a member had left, and it was planning an epoch with a newcomer whose launch ended within that window. Then the commit landed.

**Found by.** A tester of the core.

**Cause.** While a plan is made, the leader holds to the machines that it is for. It did not look whether they still had steps to take.

**Fix.** `MemberSelection::hold_to` lets go if one has none, as the first choice does. A planned change already checked that.

**Test.** `recovery::a_plan_is_dropped_if_a_late_commit_finishes_one_of_its_machines`, in the simulation.

**Cost.** None.

**Tried in vain.** A short launch that was a member does not show it. It only gave a needless epoch without steps.
