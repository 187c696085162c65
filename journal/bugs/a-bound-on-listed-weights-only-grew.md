# A bound on a list's weights only grew

This fix has been replaced: [the weights of a list are state](../weights-of-lists-are-state.md).

**How it showed.** Scaling some sources of a list up and down rounded all its weights, to 0 after 48 cycles, while `weights` still showed them.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** The bound was kept by target alone. A factor for some sources could raise it but never lower it, and the check of precision judged by the same bound.

**Fix.** `weight_bounds.rs` follows each group of sources that have been treated alike. Equal groups are joined, and the most similar ones too if there are more than 8 to 256. The check now holds the sums to the weights that a list begins with, so a bound that is still too high, or a weight that really is, gets a refusal.

**What else we considered.** Following the list's real synapses would be exact, but a model is checked without reading its lists. The lower of a bound by source and one by target fails as soon as both ends are chosen. A running product for each choice of sources fails if a factor is taken back in two halves.

**What went wrong.** Our first check also refused long lists that begin at 0, which have no digits to lose. An independent trial of the fix found that: `test_a_long_list_may_begin_at_zero`.

**Test.** `test_factors_that_are_taken_back_leave_a_list_its_digits` and `test_assignments_that_would_round_the_other_weights_away_are_refused`.

**Cost.** Checking an assignment takes a pass over the targets for each group that it touches. In one run on a busy machine, 200 calls of `scale_weights` on single sources took 9.7 s, where they had taken 3.6.
