# After a runaway, the rate limit's count began anew at each change

**How it showed.** Once a run had been stopped by its limit of 20 Hz, stages of 5 ms ran on at 135 Hz. And a second change with another `--window` brought back the spikes that had stopped it, so that a silent model failed.

**Found by.** A tester of [another fix](the-rate-limit-followed-the-clock.md).

**Cause.** Only the latest change could begin the count, and whether it did was judged from the run's start.

**Fix.** Each change records where the count stood before it, as `calmed_at`, and is judged from there. Working that out again from the log would take a few reads for every earlier stage, at each stage.

**Test.** `short_stages_do_not_take_a_run_that_ran_away_any_further` and `later_changes_do_not_bring_back_the_spikes_that_stopped_a_run` in `crates/cli/tests/processes/rate_limit.rs`.

**Cost.** An optional field in the record of a change, and a few more reads for each change of a model with a limit.

**Tried in vain.** Nothing.
