# A launch overwrote commits that still had their copies

**How it showed.** A run had lost the end of `log/` and one part of the spikes of those windows. All of `log-copies/` was there. A launch went on from the last record, without a later `--change-at`, and wrote over the copies. `verify` passed the result. With `verify --repair` first, the digest was right. No release had this bug.

**Found by.** An independent test of the operator's tools, just after [backups began to resume as they are](a-backup-of-a-live-run-was-refused.md).

**Cause.** There were two rules for taking a copy. A repair took each whose inputs were there, and a launch only those that also had their spikes. The launch then took the next copy for proof of a backup, whose later commits do not matter.

**Fix.** Nothing is added to a log while a repair could make it longer. The launch does that repair: it puts the records back, computes what they lack, and reads its request anew, since the model may have changed. A script does it before it follows the stored steps, so another script is refused as usual.

| option | |
|---|---|
| refuse, and name the repair | Safe, but most backups of live runs look the same, and would be refused again |
| let readers take such copies too | A backup would no longer read, since it lacks those spikes |
| look for the next copy in each launch | One more read. Opening the log has made it already, so the summary remembers the answer |

**Test.** `tests/operating/test_lost_ends.py` has a change of the model, with and without kept states, and a script's inputs under a launch, the same script and another.

**Cost.** None for a sound store. A backup computes more before it goes on, and has more. A machine that has read its request just before another has put a change of the model back can be refused, and has to be started again.
