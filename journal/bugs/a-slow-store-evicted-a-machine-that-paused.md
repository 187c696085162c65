# A store that was slow for all evicted a machine that had paused its parts

**How it showed.** In the simulation, with parts of some size and calls of up to 12 s, a machine was left out as one that "cannot save its windows" in 9 of 40 runs. With [more pauses](a-store-that-turned-slow-crawled.md) it happened with the smallest parts too.

**Found by.** The author of that other fix, through `a_store_that_is_away_full_or_slow_is_named_and_evicts_nobody`.

**Cause.** Machines pause their parts at different times, so one can save long after the others. The leader held that against it because it reported trouble with the store, although the others reported the same.

**Fix.** A late machine's time counts only while the heartbeats of most who have saved take under a quarter of the timeout. And parts are not paused if the lowest limit has room for all of them.

**Test.** `large_parts::nor_does_a_store_that_turns_very_slow_for_all`. Nobody was evicted in 120 runs with calls of up to 6, 8 and 12 s.

**Cost.** A machine that really cannot save is waited for as long as the store is that slow for most others. One more field in the heartbeat.

**Tried in vain.** Not pausing small parts, alone. Large ones were still evicted. And stopping its time for any trouble of the others, which kept a stuck machine on a store that was slow only for parts.
