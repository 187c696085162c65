# A stop overlooked a slow handover and a late recovery, and could run to a window's end

**How it showed.** A stop gave up while learnt weights moved over a slow link. Another gave up one second into its recovery, after two losses had taken most of its grace.
And after a loss during turns, a stop went on to the far end of a fixed window.

**Found by.** The first by an independent search of the cluster under faults, and the others by 20,000 fresh schedules of the simulation.

**Cause.** Only the work of a recovery counted as progress, and a rank that waited between two frames counted as standing still. The first word of progress that a machine heard only set its baseline.
And an end that the turns had inherited was taken for the step that they had agreed on.

**Fix.** Work on a handover counts too, and a rank tells of no standstill under 4 s. The first word counts if its epoch began after the signal. An inherited end does not count.

**Test.** `a_stop_waits_for_a_handover_that_takes_minutes`, `a_recovery_that_begins_at_the_very_end_of_the_grace_is_waited_for` and `a_loss_during_turns_does_not_send_them_to_the_end_of_a_fixed_window` in the simulation.

**Cost.** A stop in vain can take some seconds longer. To make up for that, one whose epochs have failed ten times gets no more than its plain grace.
