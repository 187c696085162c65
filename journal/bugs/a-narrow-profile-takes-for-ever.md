# A fixed degree with a very narrow profile was not drawn in ten minutes

**How it showed.** 16 neurons with an in-degree of 1,000, no autapses, and a Gaussian profile whose `std` was a fifth of the grid's spacing.

**Found by.** The audit of e943d4d.

**Cause.** Partners are drawn by rejection against the probability at the distance 0. The check let a neuron's best partner be a million times less
likely than that, whatever its degree.

**Fix.** That share now rises with the degree, from 10⁻⁶ at 10 synapses to 10⁻³ at 10,000, and a neuron without such a partner is refused. A tighter
envelope would change the synapses of all spatial models.

**Test.** `a_degree_is_refused_if_nearly_all_of_its_draws_would_be_rejected` in `crates/wiring/tests/spatial.rs`.

**Cost.** Some models that were only slow to build are refused too: at a degree of 1,000, those with a neuron that has no partner within 4.3
deviations. A model just inside the limit is still slow to build.

**Found later.** An independent search of the engine saw partners with a `p` of 4 × 10⁻⁵ refused as "0 within reach", between two populations that lay far apart. Draws are rejected only against the highest
probability that the two populations allow, so the share now counts from that, and the message names the floor (`test_a_fixed_degree_finds_partners_in_a_far_population`).
