# A new model hid that another launch had taken a script's steps

**How it showed.** A script set a voltage, and took 50 ms that were not yet committed. Its machine was killed, and another launch extended the run. The next call rightly refused, unless a change of the whole model came first.
Then the script went on from the other launch's steps, with 9 spikes for 37, and its own input was in no run.

**Found by.** An independent test of [the three rules](../a-script-and-its-run.md). The seeded test had not drawn a whole model just after a second writer had overtaken uncommitted steps.

**Cause.** The store's steps were compared with the script's present stage. A new model begins a new stage at once, while the launch of the old one has yet to commit. That stage had no steps, so nothing was compared.

**Fix.** A steered launch keeps its own first step and the summary of its edits, and the store is compared with those. The judgement of a failed call had the same flaw, and uses the same comparison.
Committing before each change of the model would also have done it, but would make an `edit` wait for the store, and fail for it.

**Tests.** The two that begin `test_a_new_model` in `tests/package/test_own_steps.py`.
