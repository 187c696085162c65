# A machine that was killed as it started ended its script

**How it showed.** `RunError: the command ended with code -9`, seven times in a campaign of kills. A machine that was killed a moment later was started again.

**Found by.** An independent test of scripts under faults, as a lead.

**Cause.** A command that ended before any machine had called was taken to be one that cannot work, such as a misspelt launcher.

**Fix.** One that has ended by SIGKILL, or with a shell's code for that, is started again, up to the usual five times. A launcher that hides the code still gives the error.

**Test.** `test_a_machine_that_is_killed_before_it_has_called_is_started_again` in `tests/package/test_restarted_machines.py`.
