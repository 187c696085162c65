# A stage's `committed` was its store's end

**How it showed.** `simulation.run(100).committed` was 100 in a script's first pass and 200 in its second, so `spikes(start=onset)` had 123 spikes and then none.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** `committed` and `finished` asked the log, and ignored the end of the results.

**Fix.** Both end with the results. `at` still reaches any committed time. `status`, `launches`, `note` and the timings of `summary` are about the store or the launch, and stay so.

**Test.** `test_a_stage_says_the_same_when_its_script_is_run_again` in `tests/package/test_fixed_calls.py`.

**Cost.** A script that wants the store's end from a stage has to call `rv.open(run.store).committed`.
