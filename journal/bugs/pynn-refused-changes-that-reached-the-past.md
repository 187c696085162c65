# PyNN refused changes that also reached the past

**How it showed.** A new weight for a background that had stopped raised a `DifferentRunError`, as did an earlier `start` for a current or a Poisson source that was on.
NEST takes them.

**Found by.** An independent search of the clients. Random scripts found the case of the Poisson source.

**Cause.** They were spelt from their start, and a model must not bring something new only to the past.

**Fix.** A span that is over when the weight changes is spelt as silent, and a start that has passed does not move back.

**Test.** `test_one_that_has_stopped_takes_a_new_weight_for_when_it_goes_on` and `test_a_recorded_one_that_is_on_takes_another_start_in_the_past` in
`tests/pynn/test_background.py`, and `test_a_current_that_flows_can_be_given_an_earlier_start` in `test_beside_nest.py`.

**Cost.** None.
