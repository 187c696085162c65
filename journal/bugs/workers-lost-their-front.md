# Workers that were not forked ran on the other simulator

**How it showed.** Under `python -m ranvier.nest`, a `Pool` with `spawn` or `forkserver`, the default from Python 3.14 on, ran each trial on NEST itself. Without NEST it hung. PyNN and Brian had it too. Forked workers all took `segment000`, and left their temporary folders behind.

**Found by.** An independent test against Linux, Python and other software.

**Cause.** The command put the front into its own process only, and each process counted segments from 0.

**Fix.** See [workers of a front](../workers-of-a-front.md).

**Test.** `test_workers_run_on_ranvier_and_have_stores_of_their_own` in `tests/pynest/test_stores.py`, and `test_a_spawned_worker_of_an_unchanged_script_runs_on_ranvier` in `tests/pynn/test_stores.py`.

**Cost.** A worker of NEST or PyNN that inherits its folder does not resume.
