# A backup took the last inputs of another history

**How it showed.** A script ran 100 ms, set a current, ran 100 ms more, and set all weights to 90. A backup had the log of the first 100 ms and the later `provenance`. A launch took it to 200 ms without the current. Its weights were then all 90, where their mean was really 19.6, and an extension went on from those.

**Found by.** An independent test of the operator's tools.

**Cause.** The last inputs were known only by their run and step. A backup has the same run, and can reach the same step another way.

**Fix.** They name the epoch that has committed their step, and its leader, whose name is random. They count only in a log that has the same. A launch that goes on from before them warns, as it does of any other inputs that it leaves out.

| option | |
|---|---|
| a launch deletes those beyond the log | A paused launch could delete those of a live script |
| they name the digest of the spikes | A backup that happens to have the same spikes would take them if it stopped at that step, and not if it ran past |
| they name the epoch | **Chosen.** Repairs and copies keep the epochs |

**Test.** `test_a_backup_takes_no_last_inputs_whose_commit_it_lacks`.

**Cost.** A script that leaves last inputs reads the end of its log once more. Those of earlier releases, and those that a new run takes over from a retired one, name no epoch and count as before.

**Still open.** The records of launches have the same fault, which the README lists. No result depends on them.
