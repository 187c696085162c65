# A leader that planned was taken for dead

**How it showed.** With 4,000 populations, two healthy machines deposed each other for ten minutes without a step. Ctrl-C waited for the plan.

**Found by.** The audit of e943d4d.

**Cause.** The leader searched for plans on the thread that sends its heartbeats and hints, and that hears its signals. So did the balancer, at each commit.

**Fix.** The balancer now lives on a thread of its own, and answers one question at a time. The leader goes on deciding meanwhile: a sound epoch commits, and a vacancy waits. The leader holds to
the machines for which it has asked unless one of them leaves, and any others join later. If a plan takes longer than a timeout, `status` says that the run waits for it.

**Test.** In the simulation planning can now take time: `a_leader_that_plans_for_minutes_stays_the_leader_and_holds_up_no_commit`, `a_machine_leaves_at_once_while_it_plans` and
`schedules_with_slow_planning_keep_the_promises_and_finish`. `whoever_has_work_done_aside_goes_on_meanwhile` shows the real thread.

**Cost.** One more thread in a machine that leads. If it cannot be had, plans are made as before. Planning is no quicker than it was.
