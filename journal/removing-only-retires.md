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
