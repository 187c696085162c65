# A script could not get past a runaway

*Partly replaced: see [where a rate limit is judged](../verdicts-at-stretch-ends.md).*

**How it showed.** A script that caught a `RunawayError` and calmed its network was refused when it was run again. So was its next call after a second runaway at the same time.
With `advance`, the error came in some later call, or only from `close`. The steps since the runaway could then never be committed, whatever the script changed.

**Found by.** The first by a developer of an earlier fix. The test for it showed the others.

**Cause.** The calmed stage retires the steps that ran away, and a repeat compared the failing call only with the current run. After a failure the controller still expected the run that its launch had retired.
And `advance` waited for no commit, which is where the limit is judged.

**Fix.** A call that differs from the store fails again as a runaway if its very steps ran away, in the current run or in a retired one with the same past. So does one that ends the store's steps with a runaway, and those steps then give way.
An `advance` that ends a stretch of the limit waits for the verdict. If another commit brings a verdict forward, the steps that the script has been given are committed without the limit. The next edit is a whole model, so the count begins anew.

**Test.** The last two of `tests/package/test_whole_calls.py`.

**Cost.** With a `rate_limit`, a closed loop waits for one commit and a few reads in each stretch, which is 500 ms or its `window`.

**Left.** A verdict that a commit by the clock brings forward reaches whichever call comes next. A script that goes on from there has inputs at a time that no repeat can know, as after Ctrl-C.
