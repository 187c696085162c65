# A machine that had joined by hand outlived a script with a forked child

**How it showed.** The script was killed while a child of it lived on, such as a pool's worker. The guest went on waiting, and kept its memory.

**Found by.** An earlier independent test of scripts. It was a known issue.

**Cause.** A guest learns of its script's death from the end of its connections, and the child had copies of them and of the listening socket.

**Fix.** Just after a fork, the child puts `/dev/null` in the place of each socket that has the controller's address. It finds them through `/proc/self/fd`, since a list in the controller could be locked or out of date at the moment of the fork.
A child that native code forks does not run Python's hooks, and still keeps them.

**Test.** The last of `tests/package/test_script_links.py`.
