# A bare `--from STORE` gave the old forks after the warm-up was lengthened

**How it showed.** A script's warm-up went from 100 to 200 ms. Its forks and sweeps still began at 100 ms, with a warning and exit code 0, also under `--overwrite`.
They also stayed if the warm-up had been replaced by one that had then lost a file.

**Found by.** Independent searches of the operator's tools.

**Cause.** `Parent::recognise` took any end that a launch had once asked for, so that a script which extends its warm-up after a fork could be run again. It took any damaged log for a purged parent.

**Fix.** The two scripts differ in the parent's latest launch: the unchanged one has just asked for 100 ms again. A launch that finds the run past its end notes that, and any later launch voids the note.
A fork that exists is taken at that end or at the only one, and else refused as a new one is. A fork records its parent's identity, so another run with a damaged log is an error.

**What cannot hold.** "Warm up to 100, fork, extend to 200, repeat only the fork" is the same sequence of launches as the lengthened script. So that is refused too, and the message names `STORE@100`.

**Test.** `test_a_bare_store_gives_its_old_fork_only_to_the_unchanged_script` and the two after it, in `tests/package/test_parents.py`.

**Found later.** At first only a run that had committed more got the note. `tests/repeating` showed a script that was refused after a kill before its extension's first commit.

**Cost.** One small read at the end of each launch. A script that is repeated from its middle, or that cannot write to its warm-up, needs `STORE@MS` once that has several ends.
