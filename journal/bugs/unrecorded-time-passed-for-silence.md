# Readers took what was not recorded for silence

**How it showed.** `Run.follow()` never gave the spikes that a later stage began to record, and gave 0 Hz for an unrecorded warm-up. `counts`, `trains` and `to_neo` counted across such a gap, and `voltages` of an unrecorded span was empty.

**Found by.** Two independent searches of the clients.

**Cause.** The follower chose its neurons once. A gap was seen only where the recording changed within the span, and only by `rate`.

**Fix.** A follower chooses by window. `Spikes` know what was recorded in each part of their span, and whatever counts by neuron refuses a gap in its own neurons. Samples are looked up by their span.

**Test.** `tests/package/test_gaps.py`.

**Cost.** `trains()` across a change of what is recorded now needs a choice of neurons or of time.
