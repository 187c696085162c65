# A FixedProbabilityConnector moved its generator on, which PyNN's does not

**How it showed.** One seeded connector gave other pairs at a second receptor, and the values of neurons that were drawn after a projection were not
NEST's. The documents promised both.

**Found by.** The audit of e943d4d.

**Cause.** The rule was keyed by a number from the script's generator. PyNN draws this connector's pairs from a copy.

**Fix.** The number comes from a copy. The connectors with a fixed number do move their generator on, with NEST by more draws than here, and the documents
now say so.

**Test.** `test_a_connector_with_a_probability_leaves_its_generator_where_it_was` in `tests/pynn/test_beside_nest.py`, with both backends.
`test_generators_with_one_seed_connect_the_same_pairs_and_all_others_do_not` pinned the bug. It now asserts that a shared generator gives the same pairs,
and others once the script has drawn from it.

**Cost.** Projections of one shape that share such a connector now have the same pairs, as with NEST. Between whole populations they take the first one's stream and
stay rules, unless that would tie together what PyNN draws independently. Otherwise all but the first become lists of about 100 bytes for each synapse.
