# A script was refused at a call whose failure it had answered

**How it showed.** A script caught the `RunError` of an overflow, changed its model and went on. Run again, it got a `DifferentRunError` from that call. One that had calmed a runaway got the same once the retired run with the wild steps was deleted.

**Found by.** An independent test of some 500 scripts, and the design of [the three rules](../a-script-and-its-run.md). Both were known issues.

**Cause.** The run that the script goes on in has nothing of a call that was taken back.

**Fix.** Each such run gets a note beside its log, with the message. Its name has the step, and a digest of all that decides the outcome: the run's history up to there, the meaning of the model, the call's end and kind, and the rule for rates.
A call with just that digest fails as the note says. Any other is compared and refused as before, so a note that is lost or damaged costs only a refusal.

**Options.** Computing each refused call first would make a refusal take hours for a large network. A field in the change that follows has no place at time 0, or after an edit. The whole model in the note would need copies of its lists.

**Test.** `tests/package/test_failed_calls.py`.

**Cost.** One listing when a script begins to follow a run, and one small file for each failed call and each later run.
