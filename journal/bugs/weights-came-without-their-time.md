# The weights of a live run came without their time

**How it showed.** Between the end of a short launch and the next epoch of a longer one, `ranvier weights` did not say that the run was unfinished, nor of which time its weights were. The campaign took them for the last.

**Found by.** A tester of the core.

**Cause.** As for [followers](a-follower-ended-with-the-shortest-launch.md), the end of an epoch was taken for the end of the run. So did Python's `Run.finished`, and the choice to read a large state without copying it first.

**Fix.** All three ask `is_finished`, which also looks at the heartbeats, as `status` does.

**Test.** `plasticity::weights_come_with_their_time_while_a_longer_launch_has_yet_to_go_on`.

**Cost.** At the end of an epoch they read the heartbeats. They take one look, so a longer launch counts only while its heartbeat seems recent, or its process runs on the same host.

**Tried in vain.** Asking `is_over`, as a follower does. Beside a paused launch `weights` then waited for the run's whole timeout.
