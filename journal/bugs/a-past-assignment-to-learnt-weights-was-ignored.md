# An assignment to learnt weights in the past was ignored

**How it showed.** A fork, a sweep or a stage whose model set plastic weights at an earlier time kept the learnt ones, without a word.

**Found by.** An independent search for relatives of fixed bugs.

**Cause.** The check compared our projections with those of an earlier network that had been made without any.

**Fix.** That network has its projections. A stage is refused, and a fork warned, as for a variable.

**Test.** `test_an_assignment_to_learnt_weights_in_the_past_is_not_passed_over` in `tests/package/test_weights.py`.

**Cost.** One more check of the earlier model's projections for each fork and change.
