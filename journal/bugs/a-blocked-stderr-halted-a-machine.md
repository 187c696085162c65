# A run stood still while nobody read its stderr

**How it showed.** With stderr on a full pipe, or on a terminal after Ctrl-S, a run committed nothing more, and heeded neither SIGTERM nor Ctrl-C.

**Found by.** A tester of the core, by reading. Another showed it.

**Cause.** Progress was written from the machine's event loop, which also writes its heartbeats and parts and takes its signals.

**Fix.** A thread of its own writes it. The machine waits for each line, so that a kill loses none, but only for 0.2 s. While stderr is blocked, events queue up in their order, and of the reports of progress between two of them only the last is kept.
The last words are printed aside too. After a signal they are given up: 20 s after a stop, and 2 s after Ctrl-C.

**Test.** `a_run_commits_and_obeys_ctrl_c_while_nobody_reads_its_stderr` and `a_reader_that_comes_late_gets_the_events_and_the_last_commit`, in `busy_host.rs`.

**Cost.** One more thread, if it can be had. A program that reads `--progress json` slowly misses some reports, and no longer holds the run back.
One that stalls for so long after a signal misses the summary. Warnings that come before the run begins, the message of an error and the lines of a sweep are still written directly, and wait for their reader. That is a known issue.

**Found later.** A tester of the fix showed that an MPI job with a blocked stderr now never ended, since its watchdog only sees the main thread. `mpi::so_is_one_that_is_stuck_in_the_middle_of_a_message` failed for that too.
Under MPI the main thread prints again. And a finished run whose summary was given up exited with 0, and now does with 1.

**Tried in vain.** On paper: asking `poll` before each line. It says that a file is ready even if its server hangs.
