# Removing a run only retires it

**Decision.** `remove` and `prune --delete` append one record to the run log, and delete nothing. Files go in a second step, which takes only retired runs that the user
has named by their identities, or has confirmed as a list. The run log is never deleted. This replaces the removal of [runs that lie side by side](runs-side-by-side.md),
and the checks of age in [provenance and sharing](provenance-and-sharing.md).

**The problem.** Of the nine known ways to lose a run, six were a removal that had guessed wrongly: that a machine was dead, that a run was old, that it had been there
when the command was given, or that all of its files could be deleted. [The list of bugs](bugs/README.md) has about twenty earlier fixes of those guesses. Each had made one
more exact, and left an edge: 2 s between two hosts' commands, ten minutes between two uses, a host cut off from both the store and the user. A dead host and one that is cut
off leave the same store, so no further patch could have ended this.

## The options

| | a wrong guess costs | why not |
|---|---|---|
| better guesses | a run | the edges move, and do not close |
| retire, and delete after a grace period | a run, later | it needs a clock and a threshold, and something that runs by itself |
| retire, and delete all retired runs by `--retired` or `--yes` | a run that was retired since | a paused or requeued command does not know which runs were meant |
| **retire, and delete by name or by a confirmed list** | a `restore` | scripts that free room need a second line |

A list is confirmed only at a terminal. A pipe could say yes to a list that nobody has seen. `prune --retired` can list thousands of runs, and copies of a store share
their identities, so there a script gives a digest of the list in the place of the names.

A retired run notes the number of the record that retired it. So a deletion whose question has waited also spares a run that was restored, extended and retired again.

## What went

The premise and ticket of a removal's record, and its taking back; the rehearsal of each deletion by a rename; the checks of rights beforehand; all comparisons of a command's age
with a run's, and of a requeued job with a run's maker; the watching and knocking of `--force`; the checks of file dates, file systems and uptime in `prune`; the mark of a launch
that computed nothing; and the dates that vouched for a run log of format 4. What reads the premise of an old record stays, in `runs/premise.rs`.

The refusal of a live run stays, since nobody likes to stop a job by a slip. Our first version refused only a fresh heartbeat. That compares two clocks on a directory, so a
host whose clock was 40 s off would have stopped live runs. It now refuses any machine that has not signed off, and `--force` overrides that without a look.

## What follows

- **A late deletion cannot split a launch.** The first record of every run log has the same name, and that was the only name which a later run shared with a removed one.
  The price is that an emptied store keeps a folder `run-log`, of two small files for each record.
- **The late record of a killed command** cannot retire a run that has been extended since. On S3 a launch that takes a run further appends a record that changes nothing, and so
  takes the number for which the late one was written. Only the machine that records the launch does so, and a script's machine only once for each run. A record that lands
  before that stops the launch, which names `restore`.
- **A full store** takes no record, so nothing can be retired there. Deleting without a record cannot be ordered against a `restore`, and leaves a damaged run if it is killed.
  So it takes the run's name. The current run takes an option of its own, `--current`, or a repeated `--retired NAME` could take a run that has been restored.
- **`prune --older-than` no longer counts a `restore` as a use,** nor a launch that computed nothing. Only the dates of files showed those. A note keeps such a run.

## What still cannot be promised

- **A `restore` whose record is lost with its copy is undone.** The store is then file for file what it was before. A third copy would only move the edge. The run stays among the retired.
- **A deletion that is on its way can hit a backup with the same names.** A deletion could name a version or a checksum, but the backup has the same bytes, and services other than
  Ceph ignore the condition on its date. Renaming a run as it is put back would need a tool of ours for every copy. A place with a new name is out of reach, and `verify` finds what was hit.

## An independent test

Someone who wrote none of this tried to lose a run through the commands. After each step, every run that had not been named had to be listed, read as before, pass `verify`, and be restored.

| trial | cases | runs lost |
|---|--:|--:|
| a command on one of 27 stores of formats 1 to 6 is killed, paused beside others, or meets a full disk or an error at a random call that changes the store. Half then lose the last record of the run log with its copy, and all get a launch or a repair | 1,636 | 0 |
| the same on Ceph, also with the requests of a killed command that arrive late | 107 | 0 |
| ten random removals, restores, deletions, launches and signals beside a live run of two machines, held to the last release's spikes | 43 | 0 |
| a disk without blocks or without inodes is emptied by the printed commands, for each format | 12 | 0 |

Cases that the code suggested found these faults, which `tests/operating/test_damaged_runs.py` and `test_deletions.py` now hold:

- **One guess had stayed.** A retired run without its header and its first record was taken for one that a full store had deleted. It left `status` and `verify`, and `prune --retired` offered it as garbage
  in spite of its note, although its copies could have mended it. Now it counts as deleted only if no file of it is left.
- **The list of `remove --retired` had a current run with the same damage,** and the error advised deleting it. No list now has a run that was never retired, and a run whose header has a copy is only damaged.
- **A killed deletion of a run of format 1 or 2** could leave its first record alone, which passed for another run. The header now goes after it.
- **The guarantees promised too much for a full store.** A deletion without a record takes its named run even if that is restored meanwhile. Each check would only move that moment, so the limit is stated.
