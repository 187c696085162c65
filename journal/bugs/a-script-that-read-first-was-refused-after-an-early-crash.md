# A script that read before its first step was refused after an early crash

**How it showed.** A script gave an array of weights, or scaled a list, and ended before its first commit. Run again, it got a `DifferentRunError` each time. Every script for Brian with learning synapses on several machines could meet it.
Without any crash, each such script left a retired run, which for a fork held a copy of the parent's state.

**Found by.** Two independent tests, of scripts under faults and of the clients. Of 265 random scripts that were killed twice, 7 met it.

**Cause.** The read began a run of the unchanged model, and the first `run` replaced that. Only the process knew that the first might give way. The next time, the read's launch met the second run, which had no commit to answer from.

**Fix.** [A read is never refused](../a-script-and-its-run.md#a-read-is-never-refused) by a run with the script's first state, and the run that was only read is deleted.

**Tests.** The last of `tests/package/test_own_steps.py`, and `test_disturbed_scripts.py`.
