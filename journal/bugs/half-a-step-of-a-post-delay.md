# Half a step of a synapse's `post_delays` went down

**How it showed.** Clopath's `delay_u_bars=4.35` gave the weights of 4.3, and NEST those of 4.4.

**Found by.** An independent review of the design at dba2d284.

**Cause.** The compiler had a rounding of its own, without the margin for the division.

**Fix.** It and `Network::round_to_steps` share `nearest_steps`.

**Test.** `test_half_a_step_of_a_synapse_s_delay_goes_up`.

**Cost.** None that we expect.
