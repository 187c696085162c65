# After a reset, a launcher could not start a machine again

**How it showed.** Nine of 16 closed loops whose launcher restarts killed machines stood still without a word.

**Found by.** An independent check of the promises under faults.

**Cause.** The launcher's command names a file in the first run's folder of inputs. A `reset` deleted that folder, although the launcher went on.

**Fix.** A folder that a launcher was told of stays until the simulation ends. A user who deletes it with its store still meets the stall.

**Test.** `test_a_machine_is_started_again_after_a_reset` in `tests/package/test_restarted_machines.py`.

**Cost.** The first store keeps its hidden folder of inputs for longer.
