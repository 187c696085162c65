# `restore` waited for ever if its store was removed

**Found by** an independent search of the operator's tools.

**How it showed.** It said that it was waiting for the store, since it could not sync a record that was gone.

**Cause.** That error counts as passing, so that a launch reads the run log again. A patient store instead repeats the very call.

**Fix.** It passes the error on if the object is not there.

**Test.** `it_does_not_wait_to_sync_what_has_been_deleted`.

**Cost.** None.
