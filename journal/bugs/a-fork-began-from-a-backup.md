# A fork from Python began from a backup of its parent

**How it showed.** A backup was put in a parent's place between Python's last check and the command. The fork began from the backup's state without a word. So did a sweep, and a `Simulation` took the backup further.

**Found by.** A reviewer of [another fix](a-store-replaced-between-check-and-command.md), by reading.

**Cause.** Python told the command only the run's identity, which a backup has too.

**Fix.** It also gives the bookmark of the log that it has read. A store that is `expecting` that run confirms the bookmark whenever it has read a log, so this holds for every command that Python gives.

**Test.** `test_the_command_does_not_take_a_backup_for_its_run` in `tests/package/test_replaced_runs.py`.

**Cost.** One more read each time that such a command reads the log.

**Tried in vain.** Nothing.
