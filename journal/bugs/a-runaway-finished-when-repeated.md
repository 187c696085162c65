# A run that had passed its rate limit finished if it was launched often enough

**How it showed.** With a limit of 20 Hz and a rate of 135 Hz, the same command exited with 1, 1 and then 0.

**Found by.** A tester of the Python package.

**Cause.** A window is committed before it is judged, and only a sweep judged the last commit that it found. So each launch took the run one window further.

**Fix.** A launch judges it too, by its own limit, unless it asks for an earlier time or the model has been changed since. The sweep's check also took a short last window alone, which could have failed a sound run.
Both now look back as far as the run did.

**Test.** `a_run_that_ran_away_stays_failed_until_its_limit_or_its_model_is_changed` and `a_finished_run_is_judged_over_the_same_time_when_it_is_launched_again` in `crates/cli/tests/processes/refusals.rs`.

**Cost.** A launch of a model with a limit reads the last commits once more.
