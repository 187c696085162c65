# A SONATA input played the spikes of another population

**How it showed.** An input's `population` was ignored. A population that was silent in the file played the spikes of the only other one.

**Found by.** The audit of e943d4d.

**Cause.** The key was never read, and a file's populations were counted from its spikes.

**Fix.** `read_spikes` returns each population, silent or not, and `_spikes_of` chooses by `population`, `populations` or `default_population`. A name that
the file lacks is refused.

**Test.** `test_an_input_plays_the_population_that_it_names` and the test after it, in `tests/package/test_sonata_files.py`.

**Cost.** None.
