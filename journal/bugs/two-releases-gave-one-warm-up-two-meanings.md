# Two releases gave one warm-up two meanings

**Found by** an independent test of the upgrade from format 6.

**The fault.** One release began a sweep from a warm-up, and the next added a trial. Once the warm-up was deleted, the sweep was refused: "these runs began from different states".

**The cause.** A fork records two digests of its parent. The *fingerprint* is of the stored text, and never changes. The *meaning* is the same for any spelling, but changes whenever a release learns a new key. The sweep compared only the meanings.

**The fix.** Two forks began alike if either digest is equal, as `is_run` already had it. Leaving defaults out of the meaning was the other way, but that would have changed it once more. It costs nothing.

**The test.** `the_refusal_to_extend_an_old_run_prints_the_command_that_forks_it` compares a new fork with that of each earlier release.
