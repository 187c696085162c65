# One factor was written out for each target

**How it showed.** A model of two billion neurons with one `factor` aborted, where it should be refused as too large.

**Found by.** An independent search with stress and bad input.

**Cause.** The check made a list of the factors before it saw that all were equal.

**Fix.** A common factor stays one number.

**Test.** `tests/operating/test_memory.py`.

**What is left.** Of 15 other keys that were tried on such a model, an `except`, a region, and overlapping parts without autapses abort too. They really need something for each neuron.
