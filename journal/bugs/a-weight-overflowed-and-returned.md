# The windows decided whether a weight that overflowed for a while ended the run

**Found by.** A search for wrong answers in synapse equations. It was a known issue.

**How it showed.** A weight with an equation passed 10³⁰⁸ between two events and fell again. The run ended if a commit came in that time, and else went on. Nothing wrong was committed.

**Cause.** The checks rest on one rule: a value that has become invalid stays so until the next event. The closed form of such a weight broke it.

**Fix.** The weight counts as infinite from the time when a bound on its size overflows. Each term of its course is a factor times a convolution of exponentials, which is at most the peak of one times the integrals of the others.
That bound never falls, so any later event or commit finds what an earlier one would have. It leaves out exponential growth, which does not return, and which a bound of the weight may rightly clip.

| option | why not |
|---|---|
| Let a commit pass if `w` is finite again later | The state would hold an infinite weight |
| Have each event refuse variables above 10³⁰⁰ | A slow equation, a large parameter or a product gains more than the factor of 10⁸ that is left |
| Have each event look back over the steps since the last | That is exact, and makes an event cost as much as all its steps |
| Add up the sizes of the quick form's terms | A long chain has no quick form, and the terms of one cancel |

**Test.** `test_a_weight_that_overflows_for_a_while_ends_the_run_for_any_windows`.

**Cost.** A few operations for each term at an event, which were not timed. Rules with both bounds, such as `stdp_dopamine_synapse`, pay nothing. The bound is loose, so a run may end whose weight would only have come near 10³⁰⁸.
So does one in which an infinite variable holds the weight at its only bound.
