# A script got the verdicts of whichever script had filled its store

**How it showed.** A script that had run away under `window=100` got the same error under `window=500`, also with `overwrite=True`. One that was edited to hear of a runaway before a change, or no longer to hear of it, got a `RunawayError` too many or too few. No spike was wrong.

**Found by.** An independent test of some 500 scripts.

**Cause.** Stored steps were judged by the window of the epoch that had computed them, and from the calming that the log names.

**Fix.** The controller and its launches share one `RateRule`, with the script's own window and its own last calming. [Spikes are counted again](../a-new-rate-limit-and-earlier-spikes.md) where no commit ends at a border of that rule.

**Beside it.** `await_verdict` took a wait that had been overtaken by another launch for a commit of its own, and then judged the other's steps. It now compares those with the script's, like every other wait. That was found by reading, and has no test: the other launch would have to commit between the ranks' replies and their own commit.

**Tests.** The last three of `tests/package/test_rate_rules.py`.
