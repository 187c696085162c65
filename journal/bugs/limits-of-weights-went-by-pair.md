# The limits of a projection's weights went by each pair of populations

**How it showed.** Between unions in space, a far pair ran away at 1,000 times its own tiny weights, and ended a sound run. With a Gaussian weight it was refused as distorted. The same neurons as one population ran.

**Found by.** An independent search for siblings of the last release's bugs.

**Cause.** Both limits read the extremes of the pair.

**Fix.** They follow the heaviest pair. That changes the scale of the far targets' sums, so such runs of numerics 7 are only read.

**Test.** `tests/package/test_far_unions.py`.
