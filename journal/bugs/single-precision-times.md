# Times in single precision landed a step late

**How it showed.** Spikes at float32 10.1 and 100.3 ms fired at 10.2 and 100.4, if they came as a list, as a series, through `set` or with a unit. A
`t_ref` of 4.3 lasted 4.4 ms, and a schedule began a step late.

**Found by.** The audit of e943d4d.

**Cause.** Only `add_spike_source` widened single precision by its digits, and only for bare arrays. All else was widened by its bits, to
10.100000381, and then rounded up to the grid. Multiplying by a unit of `quantities` widens an array before Ranvier sees it.

**Fix.** A time within one rounding error of the grid, in the type in which it is given, lies on the grid (`_time_grid.on_grid`). Other numbers in single precision mean their digits
(`_units.as_written`). The columns of a connection list keep their bits, as do SONATA's spike times, since NEST takes those so.

**Test.** `test_times_fall_on_their_steps_in_any_form` and the tests after it in `tests/package/test_units.py`.

**Cost.** Every parameter in single precision changes in its eighth digit. What a unit, `tolist()` or `astype` has widened is double precision, and is rounded up as in NEST.

**Tried in vain.** Digits alone cannot do it, since 40000.094 is the end of a step on one grid and not on another. Then five rounds of fixes guessed whether a time in double precision
had once been single: by whether it fits single precision in its own unit, in ms or in seconds, and with three roundings allowed. That put a fifth of the spikes of a recording at 32 kHz a step *early*,
since its samples fit whatever they were. Judging all times of a source together, and taking binary ticks for a clock unless they lie too near the grid for chance, still left lone times late:
`np.float32([70_000.1]) * pq.ms` is bit for bit a sample at 128 kHz. A time's step also came to depend on the other times beside it. No rule gets both right, so the guess went, with 110 lines.

*The two parts below are replaced by [a plain refusal](../times-that-a-unit-has-widened.md).*

**A refusal instead.** That left all times with a unit a step late in silence, half of them in a train on the grid. Such an array is now refused if it fits single precision, lies wholly on the grid within that,
and has a time that would get another step and is no tick of a clock at 1 MHz, 128 kHz or 2¹⁶ Hz. Our first version knew only the second, and refused the recordings of the tests. No time moves. From 65,536 ms on every number in single precision is such a tick,
so a train that has no earlier time still cannot be told from a recording, and stays a known issue.

**The right step for most of those.** Of the arrays that were refused, one is now put on the grid if a time that would move is not even a tick at 1,024 kHz or 2²⁰ Hz. That holds for most trains with a time before 8 s. No time that was taken before moves.
Whoever types 100.30000305175781 with a unit gets the step of 100.3, since those are the same bits. `test_times_that_a_unit_has_widened_keep_their_steps_or_are_refused` shows it.
