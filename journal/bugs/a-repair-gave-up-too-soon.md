# A repair gave up at a damaged first state, and a late deletion took a repaired list

**How it showed.** A fork with a damaged first state got no repair of its last state, though it had kept a sound one. On S3 the deletion of a damaged list could arrive after its new copy.

**Found by.** A second independent search of the operator's tools.

**Cause.** The refusal came before any work. A list was deleted before it was written on every medium, though only a directory needs that.

**Fix.** The windows after a sound kept state are repaired before the refusal. On S3 the list is only written.

**Test.** `mending::a_fork_whose_first_state_is_damaged_is_repaired_from_a_kept_one`. The late deletion has no test here.

**Cost.** None.
