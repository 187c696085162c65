# A refractory source missed its rate after a change between runs

**How it showed.** Its rate swung between 47 and 123 Hz for 90, if the old rate had changed within the last dead time. A new `dead_time` has the same
effect.

**Cause.** A neuron's state holds the chance that it is dead, but not when that came about. The engine takes it to have been spread evenly over the
last dead time.

**Fix.** `Network::missed_rate` works out from the run's latest models how far off the rate would be, for a sample of 64 neurons. Above 2% the change or the fork
is refused. The message names the remedies, of which one is exact: a schedule that has the earlier rates too. The right answer in all cases would need
a number for each step of the dead time in each neuron's state. A fork keeps its parent's last models of such sources in its header (`past_rates`).
The PyNN backend, whose scripts cannot give a schedule, writes one with the rates of the last dead time, so there any change of the rate is exact.

**Test.** `a_refractory_source_goes_on_only_where_it_keeps_its_rate` in `crates/model/tests/model/continuing.rs`, and
`test_a_refractory_source_is_not_changed_where_it_would_miss_its_rate` in `tests/package/test_changes.py`, with the test of forks after it.
`test_refractory_sources_keep_a_rate_that_is_set_several_times_in_a_dead_time` in `tests/pynn/test_repetitions.py`.

**Cost.** No bit changes. An error of up to 2% for one dead time remains. A script that changes the rate steeply and more often than once in a dead time is refused too.
The check looks back over three dead times.

**Tried in vain.** At first it stopped at the start of a fork's store. A fork that paused a source for half a dead time, and then changed it back to 90 Hz,
passed, and swung between 17 and 190 Hz.
