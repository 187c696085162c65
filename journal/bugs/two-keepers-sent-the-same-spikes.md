# Two keepers could send an heir the same spikes

**How it showed.** It was never seen. An heir would have counted some neurons twice, and stopped the run because their steps "gave different spikes".

**Found by.** Reading, while kept spikes were made to move with their neurons.

**Cause.** A rank that never begins an epoch still has the copies of the epoch before. After two more losses it and the next keeper can both have the same neurons.

**Fix.** An heir takes each neuron from one keeper only.

**Test.** `an_heir_knows_its_part_of_a_burst_and_notices_if_that_comes_out_otherwise`.

**Cost.** None.
