# A stopped machine that stood by warned of lost steps

**How it showed.** After a join and before the next commit, a machine without neurons was stopped. It said that "the steps after 0 ms are not committed". The run went on and committed them.

**Found by.** An independent test of stops.

**Cause.** Each member owed its stop the steps that its epoch had inherited. But the leader dismisses one that stands by at once, without a commit.

**Fix.** A member that stands by owes no steps, unless it is handing its neurons over.

**Test.** `a_machine_that_stands_by_warns_of_no_steps_that_others_have_yet_to_commit` in `crates/epoch/tests/simulation/slow_stops.rs`.

**Cost.** If such a stop does drop steps, only the machines that had neurons say so.
