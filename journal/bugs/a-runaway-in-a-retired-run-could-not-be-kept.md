# The steps of a runaway could not be kept if only a retired run had them

**How it showed.** A script tried three currents that ran away, the last of which was the first again. The call that was to keep those steps raised once more, and the calming was refused. In its second pass both returned.
A script that was edited to keep its steps failed in each pass, also with `overwrite`.

**Found by.** An independent test of [the three rules](../a-script-and-its-run.md). The seeded test has one wild value, so it never came back to an earlier one.

**Cause.** A retired run could give a verdict, but not its steps. The keeping call went to a launch, which does not know what the script has heard, and failed at the same stretch.

**Fix.** That call restores the retired run, and follows it. The current run must give way as it would for a launch: by `overwrite`, or because its later steps are those of the script's failed calls.
Telling the launch to let one verdict pass would have computed the steps again, and given the rule a second home.

**Test.** `test_the_steps_of_a_runaway_that_only_a_retired_run_has_can_be_kept` in `tests/package/test_runaways.py`.
