# After Ctrl-C, a script retired the steps of another launch

**How it showed.** A notebook's long `run` was interrupted, and the command finished that run. The notebook then changed a parameter and went on. That retired the finished run without `overwrite`, where a script that had not been interrupted is refused.

**Found by.** An independent test of [the three rules](../a-script-and-its-run.md).

**Cause.** The steps of a call that was cut short give way to other inputs. Their end is not known, since a commit may be on its way, so all later commits counted as the call's until `close`.

**Fix.** Once its machines have left, the controller notes the run's latest epoch. A late commit still belongs to that one, and any other launch begins a new one. Noting the committed step would have refused the script for its own late commit.

**What it costs.** One read of the log after a failed call. If the store is away for those five seconds, all later commits still count as the call's, and a run that is retired for that can be restored.

**Test.** `test_only_its_own_steps_give_way_after_a_call_that_was_cut_short` in `tests/package/test_own_steps.py`.
