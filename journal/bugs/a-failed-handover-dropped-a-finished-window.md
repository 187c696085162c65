# A handover that failed dropped a finished window

**How it showed.** All machines were stopped just as a third was to join. They left without the window that ended at the handover, though it was computed and half saved.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The joining machine had not read its epoch, and left at once. The leader took the epoch for lost, and that also gave up the last window of the epoch before, which needs nothing from the newcomer.

**Fix.** If an epoch fails before the window that was handed over is committed, the leader waits for that commit, as long as all who computed it are alive, have their ranks and can write. That helps when a newcomer crashes, too.

**Test.** `stops_at_any_moment_commit_every_step_that_was_taken_and_end_in_time`, which fails unless some of its stops come in a handover.

**Cost.** The recovery from such a failure begins only after that save, and at most 25 s later. The window need not be computed again.
