# An MPI job misjudged which nodes it had

**How it showed.** A second job or a TCP machine in the same store ended a healthy job. A job whose one node could write no part waited for ever. And a fork was ended because one node was slower to compute its first state again.

**Found by.** An independent search of the cluster under faults.

**Cause.** The leader took in any machine with a heartbeat. It gave up one that could not use the store only if enough others were there, which never holds under MPI. And a missing node always got three timeouts.

**Fix.** Heartbeats name their job, and machines work together only within one. The others wait for it to finish or fail. Under MPI a node that cannot use the store is given up, which ends the job.
Before the first epoch a node also gets ten times as long as the waiting one has taken to open the run. That was not enough for the first case, whose slow node shared one core with four busy processes.
A launch now also gives its computation up once another has begun the run.

**Test.** `an_mpi_job_takes_in_no_other_launch_and_joins_none` and `an_mpi_job_misses_a_node_that_cannot_write_its_parts` in the simulation, and `a_node_gets_longer_to_open_a_run_that_was_slow_to_open`.

**Cost.** A job that was slow to open, and whose other node never comes, is ended later.

**Found later,** by a tester of this fix. A job that waited for another repeated what that one's leader waited for, and so ended when the other lost a node. It no longer does: `but_not_a_node_of_the_job_that_it_waits_for`.
