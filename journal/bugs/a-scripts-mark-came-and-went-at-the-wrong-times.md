# A script's mark was missing beside a live script, and outlived a dead one

**How it showed.** `remove` deleted the run of an open `Simulation`, and followers ended, after its script had forked the store by its path, and while it repeated stored calls of `advance`.
Followers waited for ever, in silence, in a backup that was taken between two stages and after a script had ended without `close`. That was a regression of [the mark](a-script-between-two-stages-seemed-gone.md).

**Found by.** An independent test of that fix. Reading the code then showed that a second script which repeated a stage took down the mark of the first.

**Cause.** The mark followed launches: a stage's launch set it, and leaving the store deleted it. A run had one mark for all scripts, and followers took any for a live one.

**Fix.** Each simulation has its own mark, from its first step or read until it ends. Only its script's `remove`, `overwrite` or other simulation takes that down earlier. A follower in the same thread overlooks it.
A follower also overlooks the marks that are void when it begins: those of a process that has ended, and those of another directory, which the inode tells on any host. It says for which script it waits.
A launch or a script that ends at the run's end deletes void marks. One that has taken steps deletes all but those of scripts that are known to live.

**Test.** `tests/operating/test_open_scripts.py`.

**Cost.** A follower lists `probes/` where it read one file, and so does each launch at its end.

**Tried in vain.** On paper: ending every follower once the script is dead. One that is attached while the script is killed between two stages would then miss the rest of the resumed run.
A heartbeat would have an idle notebook write for days, and would call a suspended script dead.

**What is left.** Nothing tells whether a script on another host has died. Its followers wait, as for any run that was killed, and name it.

**Found later,** by an independent search of the operator's tools. A mark that had met a full disk was never written. Each later call now tries again.
A tester of this fix found that scripts at first went by whether they had ended well. So one that only read took down the mark of a live script on another host, and one that failed after its last stage left that of a killed one.
