# Reading learnt weights right after `set_weights` took quadratic time

**How it showed.** Before the next step, `weights()` took 4 s for 2.4 million synapses on one thread, and about a minute for 10 million. The values were right.

**Found by.** An independent test of how work grows with a job's size.

**Cause.** An assignment is made at the start of the next step, so a read has to work out what it will give. A large answer comes in pieces, each for some targets. For each piece, all synapses of the block were read and assigned.

**Fix.** An assignment treats each target by itself. So a read takes only the synapses onto its own targets, from all sources, and makes the assignments to those.

**Test.** `test_weights_that_were_just_set_are_read_in_proportion` in `tests/operating/test_growth.py` counts instructions.

**Cost.** None.

**Not built.** Keeping the assigned values from one piece to the next. That would double the memory of the weights.
