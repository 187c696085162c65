# An early stop reported an empty run

**How it showed.** A launch that was stopped while a slow store was being opened reported 0 ms, no spikes and the empty digest, of a store that held 1,000 ms.

**Found by.** The audit of e943d4d.

**Cause.** If the log could not be read within 200 ms of the signal, `take_part` gave an empty log in its place.

**Fix.** It gives `Error::Interrupted`. The command says that it was stopped before the store could be read, prints no summary, and has the usual exit code. Python raises `StoppedError`.

**Test.** `presence::a_launch_that_is_stopped_before_it_could_read_the_log_tells_no_totals`.

**Cost.** With `--json`, such a launch prints nothing.
