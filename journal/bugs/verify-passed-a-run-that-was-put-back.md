# `verify` passed a run that was put back, whatever it had lost

**Found by** an independent test of the operator's tools.

**The fault.** A backup that is unpacked into a store with a current run counts as retired and `unchecked`. If it had lost spikes or states, `verify` warned and ended with 0. For a run of an earlier release the warning promised that `restore` would compute them, which it cannot.

**The cause.** `unchecked` has two meanings: a trimmed run whose `restore` has begun, and a run that no record names. `verify` excused missing parts for the first, and so for both.

**The fix.** The run log tells them apart, since only the first was ever `trimmed`. `restore` already asked that, and now `verify` does too. Any other run has to be whole, and `--repair` treats it as a whole one.

**The cost.** `verify` reads the run log once more for each unchecked run.

**The tests.** `test_verify_fails_for_a_run_that_was_copied_in_and_lacks_a_part`. The test beside it had asserted the warning, and now asks for the repair.
