# A read between two additions took the store of the second

**How it showed.** With `nest.setup(store)`, `Simulate`, `Connect`, a read of V_m, `Connect` and `Simulate` raised `DifferentRunError` on a fresh
store.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle.

**Cause.** The read carried out the first addition, and both stores were named after the same time.

**Fix.** A read leaves additions for the next run.

**Test.** `test_a_read_between_two_additions_works_with_a_store` in `tests/pynest/test_refusals.py`.

**Cost.** None.
