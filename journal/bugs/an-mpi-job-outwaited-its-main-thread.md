# An MPI job waited for ever for its main thread

**How it showed.** When the main thread of the first rank was stopped, a job on one node held its allocation and did nothing.

**Found by.** The audit of e943d4d.

**Cause.** That thread runs the protocol. Another thread went on sending heartbeats to the ranks, and there was no other node to miss it.

**Fix.** Under MPI it is watched like a rank's threads, and by the same rule: `mpi/main_thread.rs`. After 16 timeouts in which it has neither computed nor waited for a disk, the process ends with a message.
At first that took the lock on standard error, and so waited for ever too if the main thread was stuck in a message. It now goes round the lock, and an alarm ends the process if nobody reads.
Then it was watched only while the launch had ranks, which left out a refusal and the last message of a run. Now each process of a job watches its own from the moment that it has met the others to its end.

**Test.** `a_main_thread_that_stays_blocked_is_named_and_ends_a_job_on_one_node`, `so_is_one_that_is_stuck_in_the_middle_of_a_message` and `so_is_one_that_is_stuck_in_its_refusal_of_a_launch`.

**Cost.** One sleeping thread in each process.
