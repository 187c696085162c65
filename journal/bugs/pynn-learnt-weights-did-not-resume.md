# A PyNN script that read learnt weights between runs could not resume

**How it showed.** It stopped at its first `get("weight")`, each time, although the documents promised that the same script resumes.

**Found by.** The audit of e943d4d.

**Cause.** A store keeps only the weights of its last commit, and that lay further on.

**Fix.** `Segment.present_state` simulates the store's models again up to the present, in another store, and goes on there at each further reading. Keeping
what a script has read would cost no time, but would need a new kind of object in the store, and would not serve a script that reads at other times.

**Test.** `test_a_script_that_reads_learnt_weights_between_runs_resumes` in `tests/pynn/test_stores.py`.

**Cost.** Such a script computes again all up to its last reading before the crash. With a `launcher`, the second store stays in the folder until it is
removed or overwritten.
