# A refused or interrupted call left a simulation in two states

**How it showed.** After Ctrl-C in a loop, the next whole model undid or repeated an edit. After Ctrl-C in a long stage, or a runaway, each change was refused as a different run.
After a refused `reset` the time stayed 0 and no spike came, and a misspelt option stayed for good. Ctrl-C during the start broke the next call.

**Found by.** An independent search of the clients. A tester who followed the manual as a user would.

**Cause.** The ranks, the script's notes and the model were changed one after the other. The controller stayed behind the store without knowing that the steps beyond were its own.

**Fix.** The controller makes a call's edits all or none, and counts the calls that it has made. After an interrupt that count says whether the model has to follow. `reset` checks all that it is given before it
touches anything. A failed call leaves the step where it was, and its committed steps give way to any other history, as under `overwrite`.

**Test.** `tests/package/test_whole_calls.py`, which interrupts an edit at each of its lines.

**Cost.** A change after such a call computes the time before it again, on one machine, and leaves a retired run.

**Not done.** Moving the time to the last commit needs no such work. But then the same `run(1000)` after a stop would end at a time that the clock has chosen.

**Found later.** A tester of the fix let another launch finish the run after Ctrl-C, and a change then retired that work without `overwrite`. Steps give way no longer once the simulation has left its store.
