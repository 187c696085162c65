# Runs lie side by side, and a second log says which is current

**Decision.** Replacing a run retires it, and deletes nothing. Which run is current, which are retired and which are garbage is the last record of a *run log*,
made by create-if-absent like the run's own. The latest two retired runs stay whole, and older ones keep what it takes to compute them again.
Its way of removing runs no longer stands: [a removal only retires](removing-only-retires.md).

**Since then** [nothing is trimmed](bugs/trimming-lost-runs.md), and what the last section gives up [is back](bugs/a-paused-process-damaged-a-backup-again.md).

**The problem.** In format 3 a replacement was a removal followed by a creation, with nothing durable in between. So the code had to guess which of several headers counted,
whether a model had to be kept for the gap, whether a deletion would be allowed to the end, and whether a copy of lists belonged to a launch that had died. Each fix found a rarer case,
and four ways to lose a run were left. Of the 31 methods of `Backend`, five served only those guesses.

## What a record holds

| option | |
|---|---|
| an event: begin, restore, delete | Every command reads all records. A removal could not delete them while another launch appends |
| the whole answer | **Chosen.** A command reads the first and the last. A record grows by 45 bytes a retired run: after 300 overwrites a launch takes 186 ms, against 156 after the first |

Every change is a function of the last record that is applied until it changes nothing. So nobody needs to know who won a number, or whether an answer was lost.

The objects kept their names, which begin with their run's identity. A folder for each run would be tidier, but an old run would then have to be moved, which S3 cannot do, or need a second layout.

## What failed

A removal should leave an empty place, and a backup that is unpacked there must not count as deleted. So the run log goes last, and its numbers are used again. The seeded schedules
broke the first version in four ways:

- A power cut or a late creation put an old record 2 on top of a new record 1. Now later records are named after the checksum of the first, and without it none counts. It is deleted first, and durably.
- A late deletion took the next run's record 1 before that run had begun. A handle now keeps to the run that it has seen while its header is there.
- The record of a launch that had lost came late, and named a run without a header. Such a run is no current one.
- A paused leader added a record to its removed run, and another machine took that for proof that the run was there. Only the header is.

The first fix for the third case also declared that run deleted. A move that is cut short looks the same, and the next launch would have swept its spikes. Only `remove` deletes results now.

**Runs that no record names** count as retired, or as current if there is none. That one rule opens the old formats, a copy without its run log, and a store that was copied over another.
It replaced `mixed.rs`, which compared the dates of launches and of files.

## What is trimmed

Only a run that `restore` could compute here: of this release's numerics, with sound lists, inputs and first state, and with a peak of memory that fits this machine.
`restore` computes while the run is still retired, so one that is killed changes nothing. A later release with other numerics cannot restore a run that was trimmed before.

## What was given up

A process that lives while a backup is put over its store can again delete or add files there. The guard against that took two or three more calls for each write on S3, and was complete only on Ceph.
A header is one record, and no longer has a copy to be repaired from. A fork's first state is collected if it is all that a broken move has left, since it looks like the copy of a launch that died.
