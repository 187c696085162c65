# `diff` always named `run_id` among the fields that differ

**Found by** an independent test that ran the last release's manual.

**The cause.** `diff` compares what `list` knows of two runs, less the fields that always differ. `run_id` was added to the first and not to the second. Now it is.

**The test.** `a_comparison_says_what_differs_and_from_when`.
