# A run stood still while nobody read its stderr

**How it showed.** With stderr on a full pipe, or on a terminal after Ctrl-S, a run committed nothing more, and did not heed SIGTERM.

**Found by.** A tester of the core, by reading.

**Cause.** Progress was written from the machine's event loop, which also writes its heartbeats and parts and takes its signals.

**Fix.** A thread of its own writes it. The machine waits for each line, so that a kill loses none, but only for 0.2 s. While stderr is blocked, events queue up in their order, and of the reports of progress between two of them only the last is kept.

**Test.** `busy_host::a_run_commits_and_stops_while_nobody_reads_its_stderr`.

**Cost.** One more thread, if it can be had. A program that reads `--progress json` slowly misses some reports, and no longer holds the run back.
The command still ends only once its last words are taken, but by then its run is committed and it has signed off. Warnings that come before the run begins, and the lines of a sweep, are still written directly.

**Tried in vain.** On paper: asking `poll` before each line. It says that a file is ready even if its server hangs.
