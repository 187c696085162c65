# A stop took 29 s while the store was away

**How it showed.** With S3 unreachable, SIGTERM took 29 s, where 25 are promised and Slurm kills after 30.

**Found by.** A tester of the protocol.

**Cause.** The machine waited 25 s for its window, and then 3 s to withdraw its heartbeat and 1 s for a last look at the log.

**Fix.** It waits 24.5 s for the window, and all that follows ends 0.3 s after that at the latest.

**Test.** `a_stop_takes_at_most_25_s_even_if_the_store_never_answers`.

**Cost.** Half a second less for the last window. A machine that has used up its time may leave its heartbeat behind on a slow store.

**Found later,** by the author of another fix and a tester of this one, who measured 35 and 31 s. The command then waited up to 10 s more if the record of its launch was still being written, and 3 s for each time that it had joined again. The first now counts from the signal
(`a_write_that_hangs_does_not_prolong_a_slow_stop`), and the second ends with the grace, which only a trial by hand shows: 24.9 s after two new secrets.
