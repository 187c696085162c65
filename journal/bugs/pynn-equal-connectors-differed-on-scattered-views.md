# Equal PyNN connectors connected other pairs on a scattered view

**How it showed.** Two connectors with generators in one state gave different pairs if the targets of one were scattered over more than 8,192 cells. With NEST they are the same, and scripts pair AMPA with NMDA synapses that way.

**Found by.** A reading of the manual against NEST's backend.

**Cause.** A rule is drawn in tiles, which are narrower where targets are scattered.

**Fix.** `pynn/twins.py` compares a rule with the first that had its stream. If their pairs differ, it becomes a list of the first one's.

**What else was tried.** Tiles of one width would change the synapses of every model with such a view, also of those that have only one connector.

**Test.** `test_equal_connectors_connect_the_same_pairs_of_a_scattered_view` in `tests/pynn/test_seeds.py`.

**Cost.** The later projection takes the memory of a list, and is refused beyond 20 million synapses.
