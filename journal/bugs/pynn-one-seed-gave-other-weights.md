# PyNN's generators with one seed gave other weights

**How it showed.** Two `AllToAllConnector`s whose weights came from generators with one seed had independent weights, and with NEST the same. So two copies
of a network were not copies. And `set(weight=...)` with one seed gave other weights the second time than the first.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Only a connector's own generator made two projections share a stream. And once a rule's weights had been seen, PyNN drew all later ones.

**Fix.** Connectors without a generator share a stream if they draw all their values from seeded generators in one state. A rule draws its weights again
if their generator is where it was.

**Test.** `test_generators_with_one_seed_give_the_same_weights` in `tests/pynn/test_beside_nest.py`, with both backends.

**Cost.** Such projections of one shape that share a seeded generator now have the same weights, as with NEST. Between views they still differ.
