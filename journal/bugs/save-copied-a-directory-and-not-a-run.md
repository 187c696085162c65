# `Run.save` copied a directory, and not a run

**How it showed.** The copy of a live run whose clock was behind was damaged. A copy held the original's secret, and whatever a link in the store led to. A run that one may only read could not be saved.
A run that was saved below its own store was copied into itself until the path was too long. After a power cut the copy could be gone.

**Found by.** The audit of e943d4d.

**Cause.** It trusted `status` that the run stood still, and then called `shutil.copytree`, which knows nothing of stores. It synced files, but no folders.

**Fix.** `Store::copy_run` lists the run's own objects first, leaves out the secret, the heartbeats and unfinished writes, and reads the rest through the backend. It syncs each file and folder.
Nothing that a log needs is deleted before the log has grown, so the copy is whole if the run's identity and the length of its log are the same afterwards. If not, it is thrown away.
Python then gives the copy its name, and syncs each folder that has gained a name. If the copy takes the place of an empty directory, it gets no rights for others that this lacked.

**Test.** `tests/package/test_saving.py`.

**Cost.** Other files in a store, such as figures, are no longer copied.
