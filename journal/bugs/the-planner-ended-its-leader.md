# A panic of the planner ended the leader

**How it showed.** One machine was killed while a slow one stood by. The healthy leader ended with the code 101: "range end index 4 out of range for slice of length 3". The others went on, with the right results.

**Found by.** An independent search of the cluster under faults.

**Cause.** `dealt_among` counted all idle machines, and took that many from a list without the stragglers. The leader made any panic of planning its own.

**Fix.** It counts the idle among the heirs. If planning panics all the same, the leader warns and asks for less: a plan that may move the survivors' neurons, then one that knows no earlier plan, and then even slices.

The new property test found one more fault. Heirs were chosen only by their load, so an idle machine with little memory could spoil every choice, and the survivors lost their work although another had room.
The largest machines are now tried before that.

**Test.** `any_machines_get_a_plan_after_any_losses` in `crates/plan/tests/plan/any_machines.rs`, and `a_run_goes_on_under_the_same_leader_if_planning_panics` in the simulation.

**Cost.** Where machines differ in memory and no deal fits, planning makes one more attempt for each halving of their number.
