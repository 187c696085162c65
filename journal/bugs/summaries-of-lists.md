# The report and `connectivity` made up the mean weight of a list, and its share of a union

**How it showed.** 999 weights of 5 and one of -100 were shown as inhibitory, with a mean of -47.5. A list onto `E + I` that reached only E was shown
with half of its synapses on I.

**Found by.** The audit of e943d4d.

**Cause.** Both came from the estimates that planning uses: the middle of the extremes, and shares by size.

**Fix.** `Network::connectivity` reads each list that has weights or joins a union, and counts by pair of populations. The report,
`Model.connectivity` and the plots use it. It needs nothing new in a store.

**Test.** `test_summaries_have_the_synapses_and_the_mean_weight_of_a_list` in `tests/package/test_lists.py`.

**Cost.** The report, `connectivity` and the plots that colour by sign read the lists, which on S3 is a download, and fail if one is lost. Planning
still uses its estimates.
