# A script trusted whoever owned the path of an earlier store

**How it showed.** A script with a launcher began in a folder like `/tmp`, went on to a private store by `reset`, and deleted the first. Another user made the first store's folder anew, signed in there with the unchanged `ranvier serve`, and was given the script's launches.
A colleague who could write only the first store did the same by renaming the folder.

**Found by.** An independent test of what Ranvier assumes of its surroundings. The trust table had already admitted that a machine stayed trusted after a `reset`.

**Cause.** A key was admitted if a file of its name existed below any path that the script had used, and stayed so.

**Fix.** The script holds its folders open, and looks names up through the descriptors. A sign-in in an earlier folder only lets a machine connect, since a launcher may start one with its first arguments at any time.
Until a machine has signed in in the present store it gets no launch, and nothing that it says of one is believed. After a `reset` the script asks its machines to do so, which costs one round trip and one empty file each. They keep their networks.
A machine that has joined by hand serves only until the script turns to another store.

**Other options.** Starting the launcher again at each `reset` needs no message, but loses the built network and the place in a queue. Checking the folder's owner fails for a group's shared store.

**Tests.** Those in `crates/run/src/live/admission.rs`, and `tests/package/test_restarted_machines.py`.
