# A PyNN synapse without a delay did not get `get_min_delay()`

**How it showed.** With `min_delay="auto"` it got one step, where `get_min_delay()` and NEST gave the shortest delay so far.

**Found by.** The audit of e943d4d.

**Cause.** The default and the reported minimum were two properties.

**Fix.** They are one. As with NEST, a current that is injected before any projection holds it at one step, since NEST connects it with the minimum of that
moment. Nor does it rise when a projection's delays are set later. A first fix forgot that, and gave 3 ms after `set(delay=3)` where NEST gives one step.

**Test.** `test_a_synapse_without_a_delay_gets_the_shortest_so_far` in `tests/pynn/test_beside_nest.py`, and
`test_the_default_delay_does_not_rise_when_delays_are_set_later`, with both backends.

**Cost.** For delays that a rule draws, the shortest is that of up to 10,000 typical draws. The default is `get_min_delay()` then too
(`test_the_default_delay_is_the_reported_minimum_also_after_drawn_delays`).
