# A live run was removed because its clock was behind

**How it showed.** With a clock 10 s behind on the run's host, `remove --force` deleted a run that committed every second.

**Found by.** The audit of e943d4d.

**Cause.** A heartbeat's age was the difference between its writer's clock and its reader's. The renewal of an unreadable secret went by the same age.

**Fix.** Both now ask `live_machine`, which compares no clocks. It watches the heartbeats for one timeout on the observer's monotonic clock, and a machine lives if its heartbeat changes.
A large run has rarer heartbeats and a longer timeout, even while most of its machines are absent, so each heartbeat says by which size it is paced.
A removal without `--force` is refused for any heartbeat, so there the age only chooses the message. `status` still takes one look, but on a directory it also asks the file for its date, and goes by the later one.
Where that still makes all machines seem silent, [it watches them too](a-run-that-could-not-write-seemed-dead.md).

**Test.** `clocks::a_live_run_whose_clock_is_behind_is_not_removed`, and `presence::a_machine_is_live_for_as_long_as_its_heartbeat_changes_whatever_its_clock_says` in the simulation.

**Cost.** `remove --force` takes 8 s where a machine is silent, and longer beyond 166 machines. `status` makes one more `stat` for each machine. The tests need `faketime`.
