# Recorders had their events in another order than NEST's

**How it showed.** A `spike_recorder` had its spikes by time. With several threads a meter's samples were in another order too, and a generator's spikes in another file.

**Found by.** A reading of the project's own records for differences that were only described.

**Cause.** The order was taken for an accident, like that of connections. But it is simple: by thread, by stretch, by node and by time. A stretch ends at each multiple of `min_delay` and with each `Run`.

**Fix.** `Output` puts events into that order. A device's events belong to the recorder's thread.

**Test.** `test_recorders_have_their_events_in_nests_order` in `tests/pynest/test_slices.py`.

**Cost.** One sort of the new spikes at each reading. As in NEST, `times` is no longer ascending, and the order follows `local_num_threads`.

**Left.** A `weight_recorder` follows NEST's order of connections, which is an accident. Its events are in the order of time.
