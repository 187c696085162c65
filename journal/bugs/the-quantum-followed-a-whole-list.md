# Light weights lost their digits in a long list

**How it showed.** In a list of a million rows, a weight 10⁸ times lighter than the others kept five digits, or three behind a `spike_source`. Beside a `fixed_outdegree` in space, weights 1,000 apart were refused.

**Found by.** An independent search of the engine.

**Cause.** A neuron's sums must not overflow, so their quantum follows a bound on its input. That bound gave one neuron all rows of a list, all synapses of a rule in space, and 4,096 events of each projection.

**Fix.** That rough bound stands only where it leaves each weight seven digits, so most models keep their bits. Otherwise the bound is close (`wiring/src/indegree.rs`): the pass over a list counts the rows of each target,
and a rule in space is bounded cell by cell. A run of numerics 7 does not heed a list's light weights, and nor do its forks (`RunPast::has_coarse_sums`), so they go on with their old bits.

**Test.** `tests/package/test_precision.py`, and `test_a_run_with_a_long_list_keeps_its_sums_and_so_do_its_forks`.

**Cost.** New runs change in their last bits if a list's weight had fewer than seven digits. A pass over a list takes up to 16 MiB more. Reading a run's weights reads the lists onto their targets.

**Rejected.** The in-degree as a field of the list's summary. The model of an old run lacks it, yet counts as the same model, so the bits of a new run would have depended on where its model came from.

**Left.** A stage that is added to a run of numerics 7 is checked for distortion as a new run's would be, but keeps the coarse sums.
