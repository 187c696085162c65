# A parameter that was set to a distribution again kept its numbers

**How it showed.** A loop of `set(I_e=Normal(200, 50))` and `run` gave each stage the same currents. NEST draws anew.

**Found by.** A trial of a research project.

**Cause.** A parameter's numbers were keyed by its place in the model alone.

**Fix.** A distribution has a `draw`, which keys them too, and which Python counts up. To key them by the time would have changed them in every fork.

**Test.** `parameters_are_set_for_any_part_and_drawn_again`.

**Cost.** None. The draw 0 has the numbers that it had.
