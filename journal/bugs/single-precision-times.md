# Times in single precision landed a step late

**How it showed.** Spikes at float32 10.1 and 100.3 ms fired at 10.2 and 100.4, if they came as a list, as a series, through `set` or with a unit. A
`t_ref` of 4.3 lasted 4.4 ms, and a schedule began a step late.

**Found by.** The audit of e943d4d.

**Cause.** Only `add_spike_source` widened single precision by its digits, and only for bare arrays. All else was widened by its bits, to
10.100000381, and then rounded up to the grid. Multiplying by a unit of `quantities` widens an array before Ranvier sees it.

**Fix.** `_units.as_written` is applied where any number of NumPy becomes JSON (`_tree._plain`), and by `plain` for durations and spans. An array with
a unit counts as widened if all its numbers fit single precision and some are no multiple of 1/128. A number that is such a multiple and has four bits
to spare keeps its bits, so that a time on a binary grid, such as 10000.09375, stays on its step. The columns of a connection list keep their bits, as
do SONATA's spike times, since NEST takes those so.

**Test.** `test_times_fall_on_their_steps_in_any_form`, `test_times_on_a_binary_grid_stay_as_they_are` and
`test_parameters_and_schedules_in_single_precision_mean_their_digits` in `tests/package/test_units.py`.

**Cost.** Every parameter in single precision changes in its eighth digit, times or not.

**Found later.** Arithmetic in single precision leaves the last bit wrong. Of the first 999 steps, 193 came late as `k * float32(0.1)`, and 119 as seconds times
1000. Below 32,768, a number that is next to one of six digits now means that one, which puts all 299,999 steps of 0.1 ms in 30 s right, either way
(`test_times_that_were_computed_in_single_precision_fall_on_their_steps`).

Times with more digits still came late, as beyond 1 s with a `dt` of 0.025 ms, or beyond 32 s on any grid. No rule about digits can mend that, since 40000.094 is
the end of a step on one grid and not on another. So `_time_grid.on_grid` is given the model's `dt`, and takes a number for the end of a step if two roundings can explain
the difference. That holds for models, `set`, durations, spans and PyNN (`test_late_times_in_single_precision_fall_on_their_steps`). A time that really lies less than
one part in 8 million after a step's end is now put at that end.

A model that was given as a file still lacked its `dt` there, for a duration and for the values of a sweep. The check of the file now gives it
(`test_a_model_file_gives_its_grid_to_times_in_single_precision`). And single precision times Brian's `ms` still came late, even at 10.1 ms: Brian makes seconds in double
precision of it, which fit single precision no longer. `_single_ms_of_brian` finds the numbers of which they are exactly that product.

A change of unit in single precision rounds a third time, as in `Quantity(single, "ms").rescale("s")`, and up to 4% of such times still came late. `on_grid` now allows three roundings, which is one part in 5.6 million.
The author of that fix found two siblings. `(single * pq.ms).rescale("s")` converts in double precision, and about half of those came late. So `_ms_if_once_single` also asks whether the numbers fit single precision in ms or in seconds.
And whole numbers always fit it, so `10_000_001 * pq.us` was put at 10,000 ms, a step early. Whole numbers below 2²⁴ no longer count as widened
(`test_times_in_single_precision_fall_on_their_steps_after_a_change_of_unit` and `test_a_time_that_is_just_after_the_end_of_a_step_comes_in_the_next`).

A tester of that fix found that it put times in *double* precision a step early: a fifth of the spikes of a recording at 32 kHz over 300 s. Its samples are multiples of 1/32 ms, which fit single precision whatever they were.
The earlier fixes had done the same to fewer times, and to recordings at 1,024 or 32,768 Hz. Double precision now comes first. Multiples of 1/128 ms, of 1/128 of their own unit or of 2⁻¹⁷ s are taken for the ticks of a clock, and keep their value
(`test_the_samples_of_a_recording_are_not_taken_for_single_precision` and `test_many_whole_microseconds_are_not_taken_for_single_precision`). From 64 s on, single precision has no other numbers. Such an array still counts as widened if all its times
lie so close to their steps that chance would do that for one train in a million. The cost: a few late times, or a regular train, that a unit has widened are rounded up by their bits, as they cannot be told from a recording's.
An array whose type is still `float32` is not affected. Another tester measured that cost, which begins before 64 s where times are judged alone: 21 of 300 trains of one spike within 30 s were late, 37 of 500 items of a list within 60 s,
and about 40% of such times from 64 s on. None was before.

So `_time_grid.judged_together` now judges all times of a list, or of a source's trains, as it would one array of them
(`test_times_that_a_unit_has_widened_one_by_one_fall_on_their_steps`, and `test_late_spike_times_that_a_unit_has_widened_one_by_one_stay_on_their_steps` for PyNN). That costs a pass over each list of a model.
What is left is a source whose times are all ticks, and too few or too regular to rule out chance, as `np.float32([70_000.1]) * pq.ms`. That is bit for bit the same object as `[70_000.1015625] * pq.ms`, a sample
at 128 kHz, so no rule can get both right. Refusing it would refuse a recording's spike as well. It is taken for what it is, a time in double precision.

More roundings cannot be allowed for: four would put 5000.001 ms, which is meant to be later, at 5000 ms. Nor can single precision in µs be found again in Brian's seconds, since any whole number of µs looks the same.

**No fix is possible** for what `tolist()` or `astype` has widened, and it is no bug. 10.100000381 is then a number in double precision, which is rounded up as the
docs say and as NEST does. SONATA's files hand over that very number, and must get NEST's step.
