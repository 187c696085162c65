# Short-term plasticity with many spikes in flight took twice its plan

**How it showed.** A million Poisson sources at 20 Hz, with 8 projections of `tsodyks2_synapse` that each had another `U` and a delay of 50 ms, took 1,110 MiB. The plan said 498, and `--memory` was 700.

**Found by.** A tester who worked as an operator.

**Cause.** A spike carries a payload for each set of parameters. While it is in flight, its source keeps those, a save copies them, and the history of each rank that hears it has them in a table.
That is about 100 bytes for each, and the plan counted none. Nor did a rank count them when it chose how many steps to take at once.

**Fix.** The plan counts them in all those places, in the saved state, and among what waits in a rank that is behind. A rank takes only as many steps at once as fill a piece with spikes and payloads.
That model is now planned at 1,570 MiB with `--memory 2GiB`, and takes 1,384. In 700 MiB it is refused.

**Test.** `the_plan_counts_the_factors_of_spikes_in_flight`, in `crates/cli/tests/processes/memory.rs`.

**Cost.** No result changes. Such models are planned larger: `examples/wang.toml` at 67 MiB in place of 45. The count is for the worst moment, and was up to 55% above what a run took.

**Tried in vain.** Nothing.
