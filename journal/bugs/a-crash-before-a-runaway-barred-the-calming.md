# After a crash before its runaway, a script could not calm its network

**How it showed.** A script was killed in a long call that later ran away. Run again, it heard of the runaway and changed its model, and then got a `DifferentRunError`.

**Found by.** An independent test of scripts under faults.

**Cause.** Steps gave way only if the store had had none of them when the call began.

**Fix.** A run that ends with this call's runaway gives way, whoever has computed it, for as long as nobody takes it further. See [the rules](../a-script-and-its-run.md#the-store-does-not-change-an-outcome).

**Tests.** `test_steps_of_an_earlier_process_give_way_if_the_call_goes_on_to_run_away` in `tests/package/test_runaways.py`, and `test_disturbed_scripts.py`.
