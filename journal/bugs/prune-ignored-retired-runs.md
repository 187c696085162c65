# `prune` deleted retired runs that did not meet its conditions

**How it showed.** An old run was overwritten and restored. `prune --older-than` then deleted the store, with a retired run that was seconds old.

**Found by.** An independent search of the operator's tools.

**Cause.** Of a retired run only the user and the note were looked at, by code of their own. A restore writes nothing to the log by which a run's age is told.

**Fix.** Each retired run gets an entry of the catalog, and passes the same filter and the same protections as the current one. The date of the run log's last record that changed the current run counts as a use,
and so does that of a draft or a restore under way. That of `remove --retired` does not, or `prune`'s own advice would keep a store for another term.

**Test.** The two tests of `prune` in `keeping.rs`.

**Cost.** `prune` reads the end of each retired run's log, and the whole run log.
