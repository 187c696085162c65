# One fork's lost first state failed all new runs of its sweep

**How it showed.** The warm-up was sound, yet each new run failed with an error that named no store.

**Found by.** An independent search of the operator's tools.

**Cause.** A state that the warm-up has not kept is copied from the first fork that exists.

**Fix.** The sweep reads that copy once before it relies on it, and else computes the state again.

**Test.** `test_a_sweep_grows_although_one_of_its_forks_has_lost_its_first_state`.

**Cost.** One more read of the state in a sweep that has unfinished runs.
