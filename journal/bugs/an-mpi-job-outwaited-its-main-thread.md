# An MPI job waited for ever for its main thread

**How it showed.** When the main thread of the first rank was stopped, a job on one node held its allocation and did nothing.

**Cause.** That thread runs the protocol. Another thread went on sending heartbeats to the ranks, and there was no other node to miss it.

**Fix.** Under MPI it is watched like a rank's threads, and by the same rule: `local_ranks/main_thread.rs`. After 16 timeouts in which it has neither computed nor waited for a disk, the process ends with a message.
At first that took the lock on standard error, and so waited for ever too if the main thread was stuck in a message. It now goes round the lock, and an alarm ends the process if nobody reads.

**Test.** `a_main_thread_that_stays_blocked_is_named_and_ends_a_job_on_one_node` and `so_is_one_that_is_stuck_in_the_middle_of_a_message`.

**Cost.** One sleeping thread on each node.
