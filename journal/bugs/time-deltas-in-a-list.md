# A list's time deltas were read as ms

**How it showed.** A delay of 1.5 ms, which pandas had written as a time delta in µs, became 1,500 ms.

**Found by.** A tester of the Python package.

**Cause.** Parquet stores a time delta as a plain whole number. Only Arrow's own copy of the schema has its type.

**Fix.** A list that a model names is refused if that copy gives one of its columns this type. Stores that have such a list can still be read.

**Test.** `test_delays_that_are_time_deltas_are_not_taken_for_ms` in `tests/package/test_lists.py`.

**Cost.** A small reader for that one flatbuffer, since Arrow's crates would lengthen every build for three fields.

**Found later.** A tester of that fix found that it refused time deltas in ms, which were read rightly, and missed times of the day. It now looks at the unit, and at both types.
