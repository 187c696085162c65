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

**Left.** A build and a state that is computed again show no progress, so a long one causes the warning too.

**Tests.** `tests/package/test_stopping.py` and `test_stalls.py`.

## An independent test

A model that wrote none of this struck small models on an overloaded host. It counted a process as stalled after 130 s.

| what was done | runs | stalls |
|---|--:|--:|
| SIGTERM or SIGUSR1 at a random moment of a loop with stages and resets, on one or two machines. It went to the script, its group, the machines, their group, or all | 817 | 0 |
| an edited stage was paused after a random number of files, beside another edit, an extension, a removal or a repair | 629 | 0 |
| a short run on one to three machines came to its last save, with no fault | 505 | 0 |

So those four stalls have left the README. Their causes are unknown, and nothing says how like these their workloads were. The stall of a moving hot spot on 32 processes was not tried, and stays.

Three faults were found, and mended:

- A machine that got the signal before it had its handlers gave a `RunError`. Under a launcher that hides its exit code it still does, as in two of those runs. The script ends either way.
- A signal to the machine after the script's last call was forgotten by `close`, so the script went on with its next simulation. `close` now reads the command's exit code.
  It cannot do so under a launcher, whose code may stem from one machine that left long ago.
- The `StoppedError` of a `run` that followed an `advance` named the commit of the loop: 5 ms, where 277 s were committed.

A script that catches the error and goes on can get it twice for one signal, if the first came as its call was ending.

No warning came from four scripts that were idle for 80 s, one of them on two machines and one with a guest, nor from a slow `run` and a slow `advance` of 85 s.
A launcher that started nothing, and a stop that left too few machines, were each reported after a minute.
