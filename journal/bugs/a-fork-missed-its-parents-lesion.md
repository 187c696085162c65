# A fork that was launched a moment early missed its parent's lesion

**How it showed.** A fork from `parent@T` that began just before the parent committed T had the list's first weights, and exited with 0.

**Found by.** An independent review of live edits.

**Cause.** The parent was read twice. The first read took every error for "nothing to inherit", and the second found the state.

**Fix.** An error of the first read is the launch's error. That read also notes the step and the fingerprint that the model has inherited from, and no fork or change begins from any other.

**Test.** `test_a_fork_is_refused_if_its_parent_gets_to_its_time_only_meanwhile`.

**Cost.** Each fork reads its parent's edits once more.

**Not done.** Keeping the first log and never reading again fails with a live parent, whose state may be gone by the time that it is copied.
