# Running a cell again

**Decision.** A run needs no store: Python gives it a temporary one that lasts as long as its `Run`, and the command makes a new directory. A named store is
still resumed and never mixed, unless `overwrite` is given. That deletes only names that a run could have made, and only if no machine can still be writing. [Later rules](a-launch-names-its-inputs.md) have changed what `overwrite` and a parent without a time mean.

**The problem.** Someone who knew NEST and Brian ported 13 published models. The first thing that they did after each run was to change a number and run the cell again,
and each time they got `DifferentRunError`. The refusal is right for a job of ten hours. For a run of a second it sent them to `shutil.rmtree`, which knows
nothing of live runs or of other files.

## A run without a name

These were reasoned about, and the last was built.

- *Results in memory.* That is a second path for every reader, export and report, and for `start_from`.
- *A cache, named by a digest of the model and the seed.* The same cell would return at once, and a crash would resume. But somebody has to evict from it, and it fills a home directory's quota unseen.
- *A temporary directory that the `Run` owns.* Whatever else needs the store holds on to it too: a job, a run that starts from it, and `run.model` if it has connection lists. A pickled run gives the
  directory up for good, since the worker that returns it is about to end. That leaks, which is better than losing a result.

A command has no object that could own anything, and results that vanish with it would be of no use. So it makes `MODEL-run1`, then `MODEL-run2`.

## What may be deleted

Removing the directory, or the store's folders in it, would take along the report that someone saved there, or with `--out .` a folder of theirs called `log`. So each object must have
exactly a name that a run makes, and the place must hold a first record with a sound checksum. Since format 3 the header goes first, and the names of the rest say that it was a run's.
The lists of the new model stay, since `run.model` may have no other copy.

**A wrong guess** was that this sufficed. A launch refuses a place that holds other files and no run, so the old run would have been deleted, and the new one refused. A marker now says that a run was there.

**An earlier `Run` object** caches the end of its log, and searches the store for the rest. After an overwrite it would have mixed two runs' counts with no error.
Now it reads only names that begin with its run's identity, and says so if that run is gone.

## Who may still be writing

`status` calls a run stopped after 8 s of silence. That is not enough here. A leader that was only suspended wakes up with the old log in its memory, and its user wants it to go on. (Before
format 3 it also wrote into the new run.) So a heartbeat that was never taken down forbids the removal, unless its process is known to have ended on this machine. `ranvier remove --force` overrules
that for silent machines, and nothing does for live ones. The price is that one command after a crash on other machines.

`--overwrite` is refused for several machines. Each would remove what the others have begun, and a job that is requeued would begin afresh. "Replace it only if it differs" would mend the second,
but not the first. Python removes the run once, before it calls the launcher.

**Two races were left,** until [each run got an identity](bugs/one-run-ruined-the-next.md). A launch has no heartbeat in its first moments, so its run may be removed, and a suspended
machine may be overlooked. Either now ends, and says that its run is gone.

**Tests:** `crates/cli/tests/processes/overwriting.rs`, `tests/package/test_rerunning.py`, and one on Ceph in `test_s3.py`.
