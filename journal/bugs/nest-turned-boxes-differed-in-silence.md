# A turned rectangular mask gave other synapses than NEST, in silence

**How it showed.** A bar at 45° among 1,000 nodes has 49,298 pairs, and NEST made 62,315.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet.

**Cause.** NEST's `BoxMask::inside(Box)` takes a whole cell of its quadtree if two opposite corners are inside, which holds only without a turn.

**Fix.** Ranvier keeps the pairs within the mask, and `Connect` and `SelectNodesByMask` warn for any rectangle or box with an angle. [Why a warning](../where-the-other-simulator-errs.md).

**Test.** The cases of `TURNED_BOX` in `tests/pynest/test_differences.py`.

**Cost.** A small layer, on which NEST happens to be right, gets the warning too.
