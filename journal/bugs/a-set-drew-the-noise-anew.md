# Any `set` of a `noise_generator` drew its noise anew

**How it showed.** With `dt=10` and a `set` after each ms, even to the same value or of a neighbour, V_m had a deviation of 1.74 mV for NEST's 5.14.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and two others.

**Cause.** Each change gave the entries of the whole block a new `start`, from which the intervals count. NEST's source showed more: it also holds the
mean until the next draw, keeps a value through a short pause, and draws anew for all targets when it gets one more.

**Fix.** `NoiseChannel` in `nest/_noise.py` follows each generator's draws. Keeping the old `start` would not have been enough: a new mean would still
act at once, and a generator that leaves its entry would take another random number in mid-interval. So an entry keeps its neurons, and is replaced at
each step at which one of its generators changes. Entries of Poisson drives now keep their places too. Before, one that had ended let the later ones
move up at the next `set`, which gave them other numbers.

**Test.** `test_the_very_steps_in_which_noise_is_drawn` in `tests/pynest/test_generators.py`, and `test_a_set_that_changes_nothing_changes_no_bit` in
`test_random_scripts.py`.

**Cost.** A change in mid-interval stops the ranks once more.
