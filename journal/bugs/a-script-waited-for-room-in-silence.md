# A script waited for room in silence

**How it showed.** A script for Brian stood still between two segments when its store was full. After a minute it said only that it waited "in a call on its simulation".

**Found by.** The seeded test of scripts, once that filled the store.

**Cause.** The machines say why they wait. What follows the last step is written by the script itself, whose store waited without a word.

**Fix.** It prints the reason, as the commands do.

**Test.** `test_it_says_that_its_last_inputs_wait_for_room` in `tests/package/test_full_stores.py`.
