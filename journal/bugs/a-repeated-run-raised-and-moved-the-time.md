# A `run` that was repeated after a runaway raised, and moved the time

**How it showed.** `run(300)` raised a `RunawayError` at time 0. The same call raised again, but left the time at 300. In a second pass it returned, so the script took another branch.

**Found by.** An independent test of scripts under faults. Reading the code for the fix showed two more: a script that had answered by raising its limit heard of no runaway in its second pass, and neither did a `run` whose end lay within a stored commit.

**Cause.** The call followed the stored steps, and kept no stage to go back to since it had reached its end. The launch that only notes that end then judged the last commit again.

**Fix.** [One function judges all steps](../a-script-and-its-run.md#the-store-does-not-change-an-outcome), before the call follows them. A call that ends just at the runaway of which the script has heard returns, by `run` as by `advance`.

**Tests.** `test_a_script_that_answers_a_runaway_does_the_same_when_it_is_run_again` and those after it, in `tests/package/test_runaways.py`.
