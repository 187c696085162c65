# Counting a PyNN projection's synapses changed a large network

**How it showed.** A network of 6.4 million synapses, with seeded connectors and drawn weights, gave other spikes if `len` followed each new projection. A chain of
12 equal connectors then became lists of 10.8 million synapses. And the README's advice, to call `len` to keep the pairs, did nothing for connectors with a fixed number.

**Found by.** A tester of [the fix that caused it](pynn-seeded-wiring-changed.md), before its release.

**Cause.** Whether there was room for a list was decided when it was first asked, from the projections that existed then. A read asked early, and `run` late.
Equal connectors took over the answer. `len` of a fixed number draws nothing, and so settles nothing.

**Fix.** It is decided when the projection is made, from its own size and the room that earlier ones have taken, equal connectors included. Those must follow
the first of them, whose pairs may have been read, so no projection of more than 500,000 synapses gets room. The README advises `get`.

**Test.** In `tests/pynn/test_repetitions.py`, `test_a_look_at_each_new_projection_changes_no_network_beyond_the_room_for_lists` and the four after it.

**Cost.** A projection of between 500,000 and 5 million synapses stays a rule again, whose pairs follow the generators of its values. The small projections
of a large network become lists, up to 5 million synapses, at [the cost of lists](pynn-seeded-wiring-changed.md).

**Later.** These lists are gone: see [what replaced them](pynn-size-and-reading-changed-a-network.md).

**Tried in vain.** Nothing else was built. A running total alone would list any number of equal connectors of 5 million synapses each. Leaving those beyond
the total as rules would give them other pairs than the first.
