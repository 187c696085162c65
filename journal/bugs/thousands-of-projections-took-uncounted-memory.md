# Thousands of small projections took four times their plan

**How it showed.** 300 small populations with all 90,000 projections were planned at 203 MiB. The rank took 468, and its machine's own process 450 more.
With 10,000 projections that each had weights of their own and drawn delays, the plan said 47 MiB, and the two took 226 and 99.

**Found by.** A tester who worked as an operator. The second model is from the author of the fix.

**Cause.** The plan counted 2 kB for a projection on each block. It left out what the blocks share of it, its decoded description, and the table and the delay buffer of each distribution of weights,
whose chunks it took to be shared. And it counted nothing for the model that a machine's process holds, as it was given and as the log has it.

**Fix.** All of these are counted. A rank's figure includes its share of its machine's copies of the model, so that a job which is sized by it has room for them.
The two models are planned at 1,018 and 345 MiB, and their machines take 920 and from 326 to 364, with the pages of the program.

**Test.** `a_machine_stays_within_the_plan_of_many_small_projections`, in `crates/cli/tests/processes/memory.rs`.

**Cost.** No result changes. A rank of `examples/halvard-full.json` on 1,024 is planned at 2 MiB more, and `examples/microcircuit.json` at 2 MiB more. The sizes are measured constants.

**Tried in vain.** Nothing.

**Found later.** A tester of that fix found the count too careful for 3,600 projections that each have a weight of their own and long delays: 974 MiB for a peak of 529, where it had been 220. Such a run needs a larger `--memory` than it takes.
