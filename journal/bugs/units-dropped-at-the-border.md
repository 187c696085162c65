# Angles, time deltas and values for a part lost their unit

**How it showed.** `phase=90*pq.deg` became 1.57 degrees, and so did a mask's angle. A time delta of 10.1 ms became 10,100,000 ms.
`part.set(rate="5*Hz")` gave 5 kHz if the neuron model had no parameters.

**Found by.** The audit of e943d4d.

**Cause.** `_units.held` made bare radians of an angle, and `tolist` made bare nanoseconds of a time delta. `NeuronValues` took any population without
parameters for a source, whose rates are in Hz.

**Fix.** A time delta is a value with a unit. An angle is converted to degrees in `Sine` and the masks, and is spelt with the unit `radian` anywhere
else, which equations take and places in degrees refuse. A sine's frequency in rad/s or rpm is converted to turns. A date is refused. Sources are
known by their model's name.

**Test.** `test_an_angle_with_a_unit_is_in_degrees_for_the_model_and_in_radians_for_equations`, `test_times_fall_on_their_steps_in_any_form` and
`test_a_part_of_neurons_without_parameters_is_no_source` in `tests/package/test_units.py`.

**Cost.** An angle with a unit that is given to `phase` by path, or in a dictionary, is refused and not converted.
