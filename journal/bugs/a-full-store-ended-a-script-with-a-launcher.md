# A store that was full for a moment ended a script with a launcher

**How it showed.** The next `run`, or a change of the whole model, raised a bare `OSError`. Without a launcher the same script waited, and went on.

**Found by.** An independent test of scripts under faults.

**Cause.** Under a launcher the script writes its folder, its models and its invitation into the store, and tried each once.

**Fix.** It says that it waits, and tries again twice a second. The controller's own writes come before their launch, and a failed call can be repeated, so one loop in Python serves all of them.

A later test found the reading side: a machine read its model file once, so two seconds of `EIO` ended the script. It now tries for about five seconds, as for a list.

**Tests.** `tests/package/test_full_stores.py`.
