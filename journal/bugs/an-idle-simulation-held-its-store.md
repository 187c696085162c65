# An idle simulation held its store and its last steps

**How it showed.** A fork by path of an open loop began at 22,060 or 21,000 ms where the script stood at 40,000. A second `Simulation` of the store waited for ever, without a word.
A shortened loop left the old turns in its store, even with `overwrite`. A forked process could not make a simulation of an inherited model, and one that Python collected during a call on another panicked.

**Found by.** A tester who followed the manual as a user would. An independent search of the clients.

**Cause.** A launch without an end counted as ending at its last commit, and nothing told an idle one that its own script wanted the store. The end of a script was never compared with the store's.

**Fix.** A simulation commits and leaves when its thread turns to that store in another way. Other processes are refused a fork without a time, and say that they wait.
A script that ends without an error holds the store to its end, as a launch does.

**Test.** `tests/package/test_whole_calls.py`.

**Cost.** A loop whose script was killed can be forked only with a time.

**Found later.** A second search of the clients showed that a script's own reads of its store did not wait for an outage to end, and that under a launcher its files stayed in the first trial's store. They wait now, and the files move with each `reset`.
A tester of the fix showed that `sys.exit` with an error, and a simulation that had left its store to a longer launch, also retired the longer run. Now only an explicit end does, and any other warns.
