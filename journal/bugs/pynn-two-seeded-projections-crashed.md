# Two seeded projections crashed a PyNN script

**How it showed.** A connector with a seeded generator, beside an `AllToAllConnector` with seeded weights and delays, raised a `ValueError` of NumPy's.

**Found by.** A tester of the Python package.

**Cause.** [Projections that would share their random numbers](pynn-connector-moved-its-generator.md) are found by the states of their generators. That was a number of NumPy's for one and a list for the other, and comparing those gives an array.

**Fix.** Both are plain numbers and lists now.

**Test.** `test_a_seeded_connector_and_seeded_weights_and_delays_go_together` in `tests/pynn/test_projections.py`.

**Cost.** None.
