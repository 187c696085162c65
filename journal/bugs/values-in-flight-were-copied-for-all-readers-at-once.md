# A resumed run copied its values in flight for all readers at once

**How it showed.** 20,000 rate units on one machine were read by ten others, with a delay of 40 ms. Under `--memory 400MiB` that machine took 222 MiB in the first launch, and 1,008 MiB in the one that resumed it.

**Found by.** An independent test of the core under faults.

**Cause.** An epoch begins with the values of the longest delay. The sender put all of them into frames for each reader, 640 MB here, and the transport queues whatever it is given. The plan assumed that a rank sends as many values as it receives.

**Fix.** The sender cuts those values into lots, of 4 MiB for all readers together or else of one step. It makes a reader's next lot when it has a receipt for the last. The engine does not move meanwhile, so it still has them.

**Options.** Counting the copies would refuse a model for memory that it needs for a second. Readers cannot share one copy, since each wants other neurons.
Watching the transport's queue would need a new kind of waking in each of three transports, where a receipt wakes the sender like any frame.

**Test.** `the_values_in_flight_are_copied_for_many_readers_only_as_fast_as_those_take_them` in `crates/exchange/tests/protocol/values.rs`.

**Cost.** A round trip for each 4 MiB at the start of an epoch. Fewer values than that go as before.
