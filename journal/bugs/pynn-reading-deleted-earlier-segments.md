# Reading PyNN's data after a reset deleted or mixed up earlier segments

**How it showed.** After `reset()`, `get_data("spikes")` deleted the voltages of all earlier segments, and `end()` wrote files without them. A view gave
all cells of its population in those segments. Reading an assembly left its first member with the cells of the others for good.

**Found by.** The audit of e943d4d.

**Cause.** PyNN's recorder hands out the very segments that it keeps. Its filter empties the lists that a shallow copy shares with them, matches no name of
a signal, and knows nothing of views. Its assembly merges into what it is handed.

**Fix.** `Recorder.get` gives a copy of just the variables and cells that were asked for, and `blocks.joined` makes a new block for an assembly. That also
mends an assembly whose members have different numbers of segments, and its `spiketrains.multiplexed`, which had only the first member's spikes.

**Test.** The first three tests of `tests/pynn/test_recording.py`.

**Cost.** Each reading copies what it returns of the earlier segments.
