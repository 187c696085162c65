# An MPI job waited for ever for its ranks to meet

**How it showed.** If one process hung in `MPI_Init`, the job held its allocation to the end, without a word.

**Found by.** A reviewer or a developer of the other fixes for MPI. Which of them was not recorded.

**Cause.** Nothing watched a process until it had met the others, and MPI has no limit of its own there.

**Fix.** The main thread waits 128 timeouts for the thread that calls MPI, and then ends the process with a message. It counts them one by one, so a job that was suspended loses only one.

**Test.** `a_job_whose_ranks_never_meet_ends_with_a_message`.

**Cost.** A healthy job whose MPI needs more than 17 minutes to start must be given a longer `--timeout`.
