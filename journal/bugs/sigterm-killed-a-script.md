# A script that got SIGTERM just died

**How it showed.** The tutorial promises a `StoppedError` at a job's time limit. That came only if the signal reached the command and spared the script.

**Found by.** It was among the known issues.

**Cause.** Only the command handled SIGTERM and SIGUSR1. The run still committed, since it is tethered to its script, but after the script had gone, when a scheduler may already end the job.

**Fix.** While the main thread waits for a run, a sweep or the machines of a `Simulation`, it passes both signals on, waits for the commit and raises `StoppedError`. It does so even if the work got done meanwhile,
since the script would otherwise begin its next run. A handler of the script's own stays.

**Test.** `tests/package/test_stopping.py`.

**Cost.** Each call to the ranks sets and restores two handlers.

**Choices.** Between two calls the signals keep their usual meaning, since a library should not decide how a script's own code ends. Passing the signal on was not enough for a simulation: a machine that had joined by hand would go on alone.
