# `rv.start` ran what its model file held later

**How it showed.** A loop saved `model.toml` and started a job, for currents of 400, 600 and 900. The jobs ran 600, 900 and 900. A model's store and a `start_from` were read late too.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** `start` passed names to a process that read them after the call had returned.

**Fix.** It passes the model that it has checked, with the digests of its lists. A store is named by the run that it has at the call, and a parent by its time too. Waiting until the command had read them would have blocked behind a launcher's queue. A `Simulation` and the fronts' `setup` likewise copy their lists of options, and make their paths absolute.

**Test.** The tests of jobs, which hold the command back until the script has made its change, and `test_a_simulation_keeps_its_options` in `tests/package/test_fixed_calls.py`.

**Cost.** What is wrong with a parent is raised by `start`, and no longer by `wait`.

**Left.** If a job's model is that of a live run, and that run's script changes it before the command has read it, the job has the later model. `STORE@MS` and a stage's `Run` are not affected.
