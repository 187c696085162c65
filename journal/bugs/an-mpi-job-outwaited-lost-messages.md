# An MPI job waited for ever for messages that were lost

**How it showed.** If the fabric lost messages and MPI did not notice, all ranks waited for each other. The log said for whom, but the job never ended.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** A gap shows only when a later message arrives. And no rank can tell by itself whether a silent peer is cut off or only slow.

**Fix.** The leader can, since heartbeats do not go through the fabric. Each rank tells for how long it has only waited, without a step or a frame, and for whom. Once all that was sent has arrived,
the slowest rank waits for no other. So if it does, and all ranks have stood still for 16 timeouts, the job ends with a message that names both ranks. A slow rank is at work, one that the store holds up
waits for no rank, and a slow fabric still brings frames, so none of these ends a job.

Where a later message does show the gap, the job goes on in a new epoch. But it then failed a minute after its last commit, since the processes would not finalise MPI until as many pieces had been received as were sent.
They now count nothing: each follows its last pieces with a synchronous message, and goes to a barrier when those have been received.

**Test.** `a_fabric_that_loses_messages_ends_the_job`, `a_job_that_has_outlived_a_lost_message_ends_well`, and `a_message_is_lost_only_if_the_slowest_rank_waits_for_one_and_nobody_works`.

**Cost.** One more field in the heartbeats.
