# A histogram of a union added up different bins

**How it showed.** Under `stdp_pl_synapse_hom` with weights by distance, a weight of 30 was counted in the bin from 80 to 100.

**Found by.** The audit of e943d4d.

**Cause.** Each pair of populations took its default bins from its own heaviest weight, and the reader added all counts under the bins of the first.

**Fix.** The default bins follow from the heaviest weight of the whole projection.

**Test.** `test_a_histogram_of_a_union_has_the_same_bins_for_all_its_populations` in `tests/package/test_weights.py`.

**Cost.** Such histograms in runs of numerics version 5 stay wrong, which the changelog says.
