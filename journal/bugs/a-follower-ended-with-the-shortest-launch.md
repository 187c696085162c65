# A follower ended with the shortest launch

**How it showed.** With launches of different durations, `spikes --follow` ended with 0 after 104,702 of 353,915 rows, while `status` said that the run was not finished.

**Cause.** An epoch ends where its shortest launch does. A follower took that for the end of the run, if the longer launch had not yet begun its own epoch.

**Fix.** At the end of an epoch, the command and `Run.follow` ask `is_over`, which is true only if `status` says `finished`. So they wait for as long as a longer launch is alive.
`status` goes by clocks, and a follower whose own was ahead still ended early. So `is_over` also watches whether the heartbeat of any longer launch changes.

**Test.** `reading::a_follower_lasts_until_the_longest_launch_has_finished` and `clocks::a_follower_whose_clock_is_ahead_waits_for_a_longer_launch`.

**Cost.** A follower reads the heartbeats at its end. If a longer launch has just died on another host, it waits for one timeout, and then watches it for another 8 s. It also watches for that long if such a launch died there earlier, and no leader has set its heartbeat aside.
