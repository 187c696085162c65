# A lazy rule took its neighbour's events for its own

**Found by.** An independent search of the engine, which compared scripts with the release before.

**How it showed.** A depressing synapse with `lazy` and no `on_post` had `x` = 0.5 after its only event. With another lazy projection onto the same population it read 0.733, and setting `x` then changed the simulation.

**Cause.** Projections whose targets hold the same variables share one table of notes, and "none" counted as the same. The table was kept up to date if any of them needed it, and a read took the time of the last event from it in any case.

**Fix.** Whether a projection needs notes follows from its own texts, and those that need none share a table that is never written. So they save the same with and without neighbours. A load ignores their notes, which makes old states read right too.

**Test.** `test_a_lazy_rule_without_on_post_takes_no_events_from_its_neighbour`, and `test_a_lazy_variable_of_numerics_9_is_read_as_its_own_last_event_left_it`.

**Cost.** One more table for such a pair of projections, with one number for each target.
