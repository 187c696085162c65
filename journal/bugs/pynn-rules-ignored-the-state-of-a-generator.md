# PyNN's repetitions got the same weights from a generator that had moved on

**How it showed.** A rule drew the same weights after each `setup()` from a generator that the repetitions shared, or that had no seed. And once a
projection had been seen or run, `set(U=...)` with another seed changed nothing.

**Found by.** The audit of e943d4d.

**Cause.** The ranks draw these values, keyed by the projection's stream. Only the generator's seed went into that, and only while the synapses could still
change with it.

**Fix.** `state_of` gives a number for the generator's state. It is the seed for an unused generator, so those results stay. If the synapses must stay,
they become a list, whose stream keys only the parameters. If another drawn parameter has run and must stay too, PyNN draws the new one. Between two runs
it is refused.

**Test.** The first two tests of `tests/pynn/test_repetitions.py`.

**Cost.** Such a list takes about 100 bytes for each synapse. A script whose weights have a generator without a seed no longer resumes, as the documents
always said.
