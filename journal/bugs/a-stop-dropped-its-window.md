# A stop dropped the window in progress

**How it showed.** After SIGTERM or SIGUSR1 the last commit lay before steps that the machine had taken. A command that lagged behind its rank left with 1 or 2 of 16 finished windows.
The window was also lost if the leader was a spare or stood by, and on a machine that was stopped just after the leader had left. A stop during a build waited 25 s for nothing.

**Found by.** The audit of e943d4d.

**Cause.** Each machine guessed by itself which window was in progress, from the step that its ranks or the workers' heartbeats had last told of, and left when that was committed.
Nobody asked the ranks, and nobody held them, so they went on into a window that could never be committed. Two earlier fixes had only improved the guess.

**Fix.** The guess is gone. When a machine that the epoch needs is leaving, the leader closes the epoch: it asks all ranks for a last window's end, by the same agreement as for any other, and they stand still there.
When that is committed, it dismisses the machines that want to leave, and the others begin a new epoch. A machine that stands by is dismissed at once, unless too few would be left.
A fixed window gets 5 s to reach its end, and is then cut short, so a long `--window` no longer outlasts the 25 s. A machine whose ranks are still building says so, and the epoch then has no window to wait for.
At first the last window was still dropped if a machine that stood by was lost meanwhile, and left fewer than `--min-machines`. Now only those who compute it are missed:
`the_loss_of_a_machine_that_stands_by_does_not_cost_a_stop_its_window`.

**Test.** `stops_at_any_moment_commit_every_step_that_was_taken_and_end_in_time` plays 1,000 schedules, and holds each stop to the furthest step of that machine's ranks.
`so_do_stops_beside_slow_plans_unfit_machines_and_dead_ends` plays 500 more. Others are
`a_stop_also_commits_the_windows_that_the_ranks_have_not_told_of`, `a_stop_during_a_build_leaves_at_once_whoever_builds`, `a_stop_cuts_a_window_short_whose_fixed_end_is_far` and `a_stop_costs_the_machines_that_stay_no_step`.
The one on windows not told of replaces a test that faked a rank's report of step 61. Now the ranks really take that step while their command is held up.

**Cost.** Heartbeats have two more fields and the schedule one. The machines that stay stand still while the last window is saved, where they used to compute steps that were thrown away.
A machine that stands by needs an answer from the leader, and so waits its 25 s if the store is away. A stop in a build takes a quarter to half a second, in case word that the ranks have begun is on its way.
The few steps that some ranks take while another machine still builds are not kept.
