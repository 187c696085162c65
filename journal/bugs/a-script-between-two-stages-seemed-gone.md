# A script between two stages seemed to be gone

**How it showed.** While a script analysed a stage, `--follow` ended, and `remove` and `prune` deleted its run. Apart from that, a shorter launch that had been paused summed up a later time without a warning.

**Found by.** Independent searches of the clients and of the operator's tools.

**Cause.** Each stage is a launch that signs off, and nothing in the store showed the script. The warning was only considered when a launch began.

**Fix.** A script leaves a mark when a stage's launch has opened the run, and takes it down when it closes the run. Followers wait for that, and the gate for deletions treats it as any other worker's.
A later script replaces the mark of a killed one, and a plain launch that takes the run further deletes it. The warning is considered with the summary too.

**Test.** `tests/operating/test_durations.py`.

**Found later,** by a tester of this fix. The mark stayed on a run that `advance` had retired, `rv.remove(retired=True)` gave a loop a second end, and `close` failed after `rv.remove`. All three are mended.
For the rest, see [the next entry](a-scripts-mark-came-and-went-at-the-wrong-times.md).

**Cost.** One small write and one deletion for each run of a script. The followers of a killed script wait as for any stopped run. `status` still says `finished` between two stages.

**Tried in vain.** On paper: an open epoch after each stage. The log would say "finished" between the stage's last commit and that record.
