# A switch of learning dropped the spikes in flight

**Found by.** An independent search of the engine, which changed random rules in stages and forks.

**How it showed.** Two projections onto one population had the same rule with a `post_update`. Switching one on lost all weights that it had passed on and that had yet to arrive, in silence. Switching one off, or setting a rate to 0, ended the run with a missing column.

**Cause.** Projections shared an input, and so its columns, if their *compiled* `post_update` and `post_event` were equal. The order of a routine's slots follows the order in which the compiler has met the variables, and that depends on which statements have folded away.
When two inputs became one, the second one's columns were ignored.

**Fix.** Two rules, and a migration: see [what a saved state depends on](../what-a-state-depends-on.md).

- Projections share an input by the texts of those statements and the values of their fixed parameters. A statement that reads what a stage may change for one projection alone, such as a function of time, keeps its projection apart.
- A load fails if it leaves a column over.

**A second case.** A rule's own parameter whose name ends in `_post` may change although `post_update` reads it. Projections with equal values shared an input until one changed.

**Test.** `tests/package/test_shared_inputs.py`, and `a_state_with_a_column_that_nothing_loads_is_refused`.
