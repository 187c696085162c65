# A machine says that it was stopped, and a long wait says what it is for

**Decision.** A script's machine tells its controller when it leaves for a signal. If it was the last to go, the controller raises `StoppedError` in the place of starting the machines again.
One `StallWatch` in each script and machine prints what it waits for after a minute without progress.

**The forgotten stop.** A controller starts its machines again when they are gone, so that a crash only costs time. A machine that got SIGTERM between two launches looked the same.
Of 60 closed loops whose machine alone got the signal, five went on. The exit code would tell the two apart, but a launcher need not pass that on, so the machine sends a message.
A script that has caught the error can go on: each stop is raised once, also if the script has passed that signal on itself.

**The silent waits.** Five stalls were seen in tests, and each test killed its processes before anyone knew what they waited for.

| option | why not |
|---|---|
| a timeout with a message at each wait | There are dozens, and a stall is in the one that was forgotten |
| a timer in the event loop | It is silent if that thread is blocked |
| a thread that watches for progress | Chosen |

The thread cannot look into the protocol, so a machine describes that every 5 s, from the heartbeats that it has anyway. It sends the same text to its script.
Progress is a commit, a step, a part that is written or a share of a state that is loaded, on any machine that it watches. A new epoch is none, so a run that fails in circles is reported too.
A machine that only waits for its script's next call says nothing, since a notebook may do that for hours. The script reports the stall if an instruction is lost.

**Left.** A build and a state that is computed again show no progress, so a long one causes the warning too. The cause of the five stalls is still unknown.

**Tests.** `tests/package/test_stopping.py` and `test_stalls.py`.
