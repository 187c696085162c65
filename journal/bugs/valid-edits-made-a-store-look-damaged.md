# Valid edits left a store that called itself damaged

**How it showed.** A source had `rate=Schedule([0], [50])`, and the script set 50 and later 100. `run.model` and every launch then failed, and no repair helped.

**Found by.** An independent review of live edits.

**Cause.** A model that meant the same as the last was not logged, so the script and the store spelt it differently. Whether an edit is made in place depends on the spelling, and each reader decided that again.

**Fix.** A reader applies a stored edit as the ranks did, and decides nothing. Where the stored spelling forbids it, `live/respelling.rs` gives the model one that does not.
A launch that takes edits now logs its model whenever that is spelt in another way, so only old stores need this.

**Test.** `test_a_run_goes_on_after_*` in `tests/package/test_edits.py`, and `tests/package/test_old_loops.py`.

**Cost.** `run.models()` can have an entry that means the same as the one before.

**Not done.** Restarting a reader's engine for such an edit would have given the right weights for a run whose synapses had kept an old parameter, and so not the committed ones.

**A wrong test.** The first old store that was checked in was not damaged at all, since other edits of that step had caused its model to be logged. Running the test with the old release showed that.
