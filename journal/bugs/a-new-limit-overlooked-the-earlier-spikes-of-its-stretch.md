# A new rate limit overlooked the earlier spikes of its stretch

**How it showed.** Three cells burst from 200 to 300 ms, in a run without a limit that ended at 350 ms. A second launch gave a limit and `--window 200`, and ended at 400 ms without an error. With both options from the start, the run fails.

**Found by.** The author of [another fix](the-rate-limit-followed-the-clock.md). It was a known issue.

**Cause.** The count began anew wherever the length of the stretches changed, since a commit does not say when its spikes fell.

**Fix.** [The log gives bounds, and spikes are counted again if those leave the verdict open.](../a-new-rate-limit-and-earlier-spikes.md)

**Tests.** The first three of `tests/package/test_rate_rules.py`.
