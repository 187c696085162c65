# Each scaling of a list went through all earlier ones

This fix has been replaced: [the weights of a list are state](../weights-of-lists-are-state.md).

**How it showed.** 100 rounds of `scale_weights` on changing sources took 8 s, and 0.07 s in the last release. That build had debug assertions for part of the search.

**Found by.** An independent search for siblings of the last release's bugs.

**Cause.** Our fix for the bounds of a list follows up to 256 groups of sources, and did so twice from time 0 for each call.

**Fix.** A projection keeps the groups after its last edit. They are dropped when an assignment is taken back, or comes out of order.

**Test.** `tests/operating/test_growth.py`, which counts instructions.

**Cost.** Up to 16 MiB for an edited list.

**What is left.** The bounds also follow pairs of a group and a target that have no synapse. So strengthening some sources and normalising each target makes them grow for ever.
