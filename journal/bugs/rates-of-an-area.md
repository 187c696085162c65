# The binned rate of an area was that of whichever neurons were recorded

**How it showed.** An area at 45 Hz had 79 Hz in `rates(by="area", bin=1000)` if 100 neurons of each population were recorded, and 135 Hz if only the inhibitory ones were.

**Found by.** A tester of the Python package.

**Cause.** Spikes and recorded neurons were summed over the area, and a population without recorded spikes dropped out.

**Fix.** The recorded part of each population stands for all of it. An area of which only some populations are recorded is refused.

**Test.** `test_the_rate_of_an_area_weighs_its_populations_by_their_sizes_whichever_neurons_are_recorded` in `tests/package/test_reading.py`.

**Cost.** For such an area, name the populations that are meant, or leave out `bin`.
