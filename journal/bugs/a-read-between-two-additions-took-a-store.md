# A read between two additions took the store of the second

**How it showed.** With `nest.setup(store)`, `Simulate`, `Connect`, a read of V_m, `Connect` and `Simulate` raised `DifferentRunError` on a fresh
store.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle.

**Cause.** The read carried out the first addition, and both stores were named after the same time.

**Fix.** A read leaves additions for the next run. The random scripts then showed one more way in which a read counted: the past that is simulated
again can have other last bits, since new synapses change the unit of their targets' sums. So a multimeter's samples depended on whether it had been
read before. Meters are now brought up to date first. Edits that change nothing were suspected for long, wrongly.

**Test.** `test_a_read_between_two_additions_works_with_a_store` in `tests/pynest/test_refusals.py`, and
`test_a_set_that_changes_nothing_changes_no_bit`.

**Cost.** The samples so far are in the script's memory after an addition.
