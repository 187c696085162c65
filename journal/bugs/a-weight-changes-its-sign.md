# A weight just below a power of two arrived with the other sign

**How it showed.** A `bernoulli_synapse` with the weight `0.7 + 0.2 + 0.1` moved its target by -1 mV.

**Found by.** The audit of e943d4d.

**Cause.** The weight was rounded up to a count of 2⁵⁰. A line, which packs a count with its target, has room for one less, and overflowed.

**Fix.** `Weights::line` keeps the count within its bits, which is off by one part in 10¹⁵. All scaled and listed weights pass through it. A coarser
quantum would have changed the bits of other models.

**Test.** `a_weight_just_below_a_power_of_two_keeps_its_sign_where_synapses_can_fail` in `crates/engine/tests/engine/extremes.rs`.

**Cost.** Two comparisons for each scaled event, whose time was not measured.
