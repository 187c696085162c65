# A spare waited for machines, with "1 of 1" there

**How it showed.** `--spare` alone said "waiting for machines to start: 1 of 1 are here".

**Found by.** A tester of the core.

**Cause.** The leader waits for machines that are no spares, but its message counted the spares too.

**Fix.** It counts what it waits for.

**Test.** `recovery::a_spare_is_not_counted_among_the_machines_that_have_started`, in the simulation.

**Cost.** None.

**Tried in vain.** Nothing.
