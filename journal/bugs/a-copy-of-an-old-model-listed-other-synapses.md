# A copy of an old run's model listed another network

**How it showed.** `old.model.copy().synapses()` gave other synapses than the run had, and so did the model under another name.

**Found by.** An independent search of a user's work.

**Cause.** The run's numerics were used only while the model's tree was the very object that the run had given.

**Fix.** They are used while the tree is equal to that one, but for its name. A model with any other edit is no longer the run's, and lists what a new run of it would have.

**Test.** `test_a_copy_of_an_old_run_s_model_has_its_synapses_under_any_name`.

**Cost.** One comparison of the trees for each call.

**Found later,** by an independent search for its siblings. A `rate_limit` makes no other model either, and is now excepted like the name.
