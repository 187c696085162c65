# Tiny drawn parameters of synapses had a floor

**How it showed.** A parameter from a gamma distribution with the scale 10⁻¹⁰ was never below 2.3·10⁻¹⁰, so its mean was five times too high.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** The sampler is made for counts of a quantum, and has no digits far below its unit. Parameters were drawn in the unit 1.

**Fix.** A distribution whose quartiles are less than 2⁻¹⁶ apart is drawn in a power of two near that spread.

**What else we considered.** Doing so for every spread would have changed the last bits of ordinary models.

**Test.** `test_a_drawn_parameter_has_its_distribution_however_small_it_is`.

**Cost.** None that we expect.
