# A stop gave up while its commits, or one large part, were on their way

**How it showed.** With `--window` and 1.2 s for each sync, 16 machines made a commit every 2.4 s, and yet left after 30 s with 1,300 of 1,600 ms committed. At 2.5 s a single machine did the same.
That a stop gave up on a part that takes over 25 s was a known issue.

**Found by.** An independent test of runs with 16 and more machines.

**Cause.** Only the workers' finished parts counted as progress in saving. With fixed windows those are all written up to 16 windows ahead, and what remains is the leader's work: a gathered part and a record for each.

**Fix.** Commits and gathered parts count too. So does a write that is still within the time that its bytes take at 250 kB/s, if the machine's heartbeats get through beside it. That is the speed below which a write is given up anyway.

**Options.** No store tells how far a write has come, so a slow one cannot be told from one that hangs. Waiting for any write would never end on a store that is away.
A flag in the heartbeat would stay set for ever in the last one that got through, so the heartbeat has the time at which such a write was last seen. Only a first attempt counts, for the same reason.

**Tests.** `a_stop_waits_for_the_commits_of_windows_that_are_saved_already` and `a_stop_waits_for_one_large_part_on_a_narrow_link_but_not_for_ever` in `crates/epoch/tests/simulation/slow_stops.rs`.

**Cost.** If large writes hang while small ones work, a stop gives up later: by 4 s for each MB that is on its way. [Test parts now take the place of the heartbeats](a-slowdown-lengthened-the-timeouts-that-are-promised.md) in that.

**Still open.** A small part that the store holds for over 25 s. That is just how a write that hangs looks, and a stop is promised to give up on those. `test_a_stop_waits_for_a_slow_part` in `tests/known_issues/test_services.py` shows it.
