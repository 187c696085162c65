# A new projection had the synapses of one that kept its stream

**How it showed.** A projection kept `stream = 1` after the one before it was removed. The next that was added had the same synapses and weights.

**Found by.** The audit of e943d4d.

**Cause.** A projection without a `stream` takes its place in the list, and nothing compared that with the streams that were given.

**Fix.** The model is refused if both projections draw anything (`crates/model/src/check/stream.rs`). Picking a free stream would silently change
models that share their wiring in this way on purpose. They now name the stream in both projections, and keep their bits.

**Test.** `a_projection_does_not_get_the_stream_of_another_by_its_place` in `crates/model/tests/model/meaning.rs`.

**Cost.** None in bits or speed.
