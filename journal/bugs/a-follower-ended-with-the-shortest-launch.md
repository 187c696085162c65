# A follower ended with the shortest launch

**How it showed.** With launches of different durations, `spikes --follow` ended with 0 after 104,702 of 353,915 rows, while `status` said that the run was not finished.

**Found by.** The audit of e943d4d.

**Cause.** An epoch ends where its shortest launch does. A follower took that for the end of the run, if the longer launch had not yet begun its own epoch.

**Fix.** At the end of an epoch, the command and `Run.follow` ask `is_over`, which watches whether the heartbeat of any longer launch changes. So they wait for as long as one is alive.

**Test.** `reading::a_follower_lasts_until_the_longest_launch_has_finished`, `clocks::a_follower_whose_clock_is_ahead_waits_for_a_longer_launch` and
`clocks::a_follower_does_not_wait_for_a_dead_launch_whose_clock_was_ahead`.

**Cost.** A follower reads the heartbeats at its end. If a longer launch has just died on another host, it watches that for one timeout, and for 8 s at least. It watches for 8 s if such a launch died there earlier, and no leader has set its heartbeat aside.

**Tried in vain.** At first `is_over` asked `status`, which goes by clocks. A follower whose own was ahead still ended early, and one beside the heartbeat of a dead launch whose clock had been ahead never ended.
Then it watched for the last epoch's timeout, however short. After a launch with `--timeout 0.5`, it ended between two heartbeats of a live launch that had the default.
