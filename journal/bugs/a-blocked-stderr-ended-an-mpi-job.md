# A blocked stderr ended an MPI job

**How it showed.** While nobody read its stderr, a job committed nothing, and was then ended as one that hangs.

**Found by.** A tester of [the fix for other runs](a-blocked-stderr-halted-a-machine.md).

**Cause.** Under MPI the main thread printed everything, so that its watchdog would end a job whose last words were stuck.

**Fix.** Progress is printed aside, as in any run. Only the last words stay with the main thread. So the job computes and commits to its end, and only then gives its allocation back if there is still no reader.

**Test.** `so_is_one_that_is_stuck_in_its_last_message_and_until_then_the_job_commits`.

**Cost.** One more thread on each node.
