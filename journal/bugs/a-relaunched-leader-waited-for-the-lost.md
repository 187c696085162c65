# A relaunched leader waited for machines that were long lost

**How it showed.** A run of three machines had lost one. When its leader was killed and launched again, the next epoch took 9 s. Without the relaunch it would have taken 1.

**Found by.** The audit of e943d4d.

**Cause.** A new process that takes the lead waits a timeout for all `--machines`, since the machines of a resumed job start unevenly. It did so beside living members of the run too.

**Fix.** If a member of the last epoch is there, the run is not being started, and nobody is waited for. Others join as they come.

**Test.** `an_earlier_loss_does_not_slow_the_relaunch_of_the_leader`.

**Cost.** If all machines but one are relaunched together, some may miss the first epoch, and join after its first commit.
