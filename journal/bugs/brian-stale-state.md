# A Brian script saw or left stale state

**How it showed.** A function for `report` read 0 spikes halfway through a run. `set_spikes` in an operation was ignored. After a `KeyboardInterrupt` in an operation, the clock was at 10 ms and `v` at 0. A monitor's `count` stood still for code that read it, and for a view of it.

**Found by.** Two independent searches and a review. The last two were found while fixing the others.

**Cause.** Four paths joined Brian's arrays with the engine, each with its own list. Only operations used them, and only an `Exception` finished the segment.

**Fix.** `_state.py` has one table for a pause, a report, the end and any exception. What cannot be made current is refused, or undone. Code that reads a monitor runs in the script's process.

**Test.** `tests/brian/test_state.py`.

**Cost.** The first values of each array that is lent are kept until the segment ends.
