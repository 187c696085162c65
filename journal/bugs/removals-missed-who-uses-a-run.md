# Removals missed some of those who use a run

**Found by** an independent search of the operator's tools. The tests are in `tests/operating/test_removals.py`.

| how it showed | cause | fix |
|---|---|---|
| `remove` and `prune` deleted a run whose launch had found the disk full, and waited | It could not write a first heartbeat, and had no old one to touch | It leaves an empty one, which takes no block. `--force` sees that touched |
| `prune --older-than` deleted a warm-up that a script asked for every day | A launch with nothing to compute left no trace | It writes the mark of the latest launch anew, unless the last record is under ten minutes old |
| A paused `prune` deleted runs that had begun after it was given | Only `remove` [asked that](a-paused-command-took-a-later-run.md) | Both do |
| The late record of a killed `prune` hid a run that had got a note | Its premise had only the length of the log | It has the note's version too |
| After one lost file, `prune` took a colleague's run for that of whoever had extended it | The first record that was left passed for the first | A launch's record says if it follows another |
| A killed repair on another host kept `prune` away for good | Nothing took its mark down | The next repair on that host does |
| The retired runs of dba2d284 could not be removed from a full store | Confirming the current run takes a record | `--force` confirms it, but only while the store is full |

**Cost.** A launch that is killed while it waits for a full disk leaves its empty heartbeat, so its run needs `--force`. A launch with nothing to compute makes up to four more calls.

**What is left.** A full bucket, or a disk without inodes, takes no empty file either. And a launch shows itself only once it has checked its model.
