# A follower ended with a shorter launch if the longer one was down

**How it showed.** Two launches of different durations shared a run, and the longer one was killed. The follower exited with 0 at the shorter one's end, and missed all that the longer one committed once it was started again.
`status` said `finished`.

**Found by.** A tester of the core.

**Cause.** A run had no end of its own. It was over when its last epoch was and no longer launch was alive.

**Fix.** An epoch names the end of its longest launch, and passes that on to the next for as long as one of its machines takes part, or a launch with the duration of one. Short of that end the run is `stopped`, and followers wait as for any stopped run.
Launches with other durations or another model set the end anew, so a user can still end a long run and finish it with a shorter duration.

**Test.** `following::a_follower_waits_for_a_longer_launch_that_is_down`, and `a_run_is_not_finished_while_its_longer_launch_is_down` in the simulation.

**Cost.** An optional field in an epoch's `plan`. A run whose longer machine is ended on purpose, while a shorter one goes on, stays `stopped` until some launch takes it further. Its followers need `--to`.

**Still open.** A longer launch that has shared no epoch with the shorter one. A user who ends a long run and finishes it with a shorter duration leaves the same store as one who
does that while the long run waits in a queue, and the first one's followers must end (`clocks::a_follower_does_not_wait_for_a_dead_launch_whose_clock_was_ahead`). So no rule on the store can serve both. `tests/known_issues/test_following.py` shows it.

**Tried in vain.** On paper: letting a launch with the shorter duration give the longer end up. A requeued job would do that without being asked.

Built and run: letting every epoch of the same model inherit the longest end, whoever takes part. A run that was ended and then finished with a shorter duration stayed `stopped` for good, and its followers never ended.
Three tests of that ordinary use failed: the two under **Test**, and the one of `clocks` above. It was not kept.

**Why no fix is possible.** Take two histories that are the same up to the shorter launch's last commit: a long launch is ended, and a short one finishes. In the first the long one never returns, and in the second it returns after some time T.
The follower must end in the first, say after t. Until T nothing that it can read differs between the two, and T can be greater than any t, so it ends in the second as well. No timeout helps, and no further record:
`scancel` and a requeue send a launch the same signals, and a node that fails sends none. Only the user or the scheduler knows whether a launch will come back.

**Since then** the remaining case is in the manual, under `ranvier status`: the store is just as if the longer launch had been ended for good.

**Checked again, on paper.** A record of what each launch has asked for adds nothing: the epochs have that, and it is the same in both histories. The argument rests on one premise, that a shorter launch alone ends the follower.
What it leaves open is to drop that, and have the user give a longer end up in so many words.

**Built and run:** dropping that premise for the follower alone, so that it waits for any end which it has seen a launch set out for, and says so. That ended the bug, and hung the project's own fault tests.
They end an endless launch, finish the run with a shorter one, and wait for their followers, as the manual of dba2d284 allows. That is the bug's very history with the opposite demand, so it was not kept.
Waiting only for a launch that has left no farewell does not help: `tests/under_faults` ends it by SIGTERM, but three tests in `faults.rs` by `kill -9`. A wait of some seconds would satisfy both sides' tests, and outlast no queue.
So any fix makes working scripts hang until they give the longer end up.
