# `record("spikes")` did nothing

**How it showed.** A population with `record_spikes=False` still kept no spikes after it.

**Found by.** The audit of e943d4d.

**Cause.** `by_variable` dropped the name, on the assumption that spikes are recorded anyway.

**Fix.** It now records those of the population or the part, unless all are recorded already. `add_population` refuses `"spikes"` in `record` beside a
`record_spikes` that says otherwise.

**Test.** `test_asking_for_spikes_records_them` in `tests/package/test_parts.py`.

**Cost.** None.
