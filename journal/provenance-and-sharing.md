# Provenance lies beside the log, and a store's directory says who may write

**Decision.** Who launched a run, the command and the git commit are one small object for each launch, in `provenance/`, and the note is a text file there.
Whatever a run makes in a directory gets the rights of that directory's writers. There is no index of runs.
`prune` no longer deletes or checks ages: [it only retires](removing-only-retires.md).

**Provenance.** In the first record it would be atomic and cost no read. But that record is "what decides the results", it cannot take a note afterwards, and it
would not tell who extended the run. In each epoch's record it would be repeated at every recovery. Beside the log, it is written once the store has accepted the
launch and holds nothing up. The price is that a launch which is killed in its first moments leaves no record. The repository is
[read without the `git` command](bugs/git-runs-a-colleagues-programs.md), and nothing in it is locked or written.

**Sharing.** Two things kept a colleague out. The secret had mode 0600, also under `umask 002` and after `chmod -R g+w`. And each epoch makes new folders under its
launcher's umask, so after a colleague's turn the owner could not collect old state. Options for the secret:

1. Let the umask decide, as for other files. Then everyone who may read a run could also join it.
2. A secret for each user. Two users' machines in one live run would fail each other's handshakes.
3. Readable for those who may write the directory, who could replace it anyway. If it is older than their right, or mere readers may read it, they replace it, unless the run is live.

The third was built. Machines that start together must agree on the replacement, and deleting and creating would race. So they create a successor that is named after
the old file, and each copies the winner over it. [Encrypted connections](encrypted-connections.md) have replaced that: the secret now signs only hints, so a writer who cannot read it just replaces it.

**Pruning** is `list` followed by the removal that `overwrite` uses. A flag to protect runs would be forgotten, so what protects one is what people do anyway: a note,
or being someone else's. Each run is read again just before it is deleted.
