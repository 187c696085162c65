# A script waited for a frozen machine

**How it showed.** With a frozen guest, a script waited for ever once its own machine had died or a neuron had become invalid. Each later trial first waited a minute for that guest.

**Found by.** An independent search of the core.

**Cause.** The controller counted open connections, and a frozen process keeps its own open.

**Fix.** While it hears nothing, it asks each machine for a sign of life. One that it has awaited for 5 s no longer holds up a launch that the others have left. No later launch waits for it, nor for one that has missed a whole launch.
It counts again with its next word. If all are silent the script still waits, since they may only be paused.

**Test.** `tests/operating/test_guests.py`.

**Cost.** If one machine fails while all others are paused for 5 s, the script gets that failure, where it used to wait for them.
