# A slowdown and a large part lengthened the timeouts that are promised

**How it showed.** A run that had slowed down gave a silent machine up after as much as 128 s, where 8 s are promised, and a hopeless stop after 96 s, where 25 s are. A stop whose parts hung waited 4 s more for each MB. The guarantees had been reworded to fit.

**Found by.** A comparison of the guarantees with those of the last release.

**Cause.** A slowdown stretched the direct timeout with the hints, up to 16 times, and the patience of a leader that is behind multiplied that by 4. A stop had to outlast it.
And a large write counted as progress for as long as heartbeats got through, which says nothing of parts.

**Fix.** The slowdown and the patience are one factor, of 4 at most. Hints slow down 8 times at most, so that four fit into that timeout.
While a large part is on a long way, its machine writes two test parts of 16 KiB every 4 s, and only those that land count as progress. So a store that takes no parts is given up in time, and a narrow link is waited for.

**Options.** No store tells how far a write has come, and a file system has nothing to tell during a sync. Larger test parts would take the bandwidth of the write that they vouch for.

**Tried in vain.** Three timeouts of 8 s fit into a stop's 25 s, so its longer wait in a slowed run was deleted. But with 16 machines that each ran for a moment every 1.3 s, a stop that met the loss of its leader then dropped its steps: all left after 27 to 37 s.
There each call on the store takes over a second, and a new epoch came 33 to 65 s after a loss even with the shorter timeout. Stops that did commit took 64 to 116 s. So that wait is back, and is 48 s at most.

**Tests.** In `crates/epoch/tests/simulation/slow_stops.rs`: `a_run_that_has_slowed_down_suspects_a_silent_leader_after_half_of_8_s`, and the stuck cases of `a_stop_waits_for_one_large_part_on_a_narrow_link_but_not_for_ever`.

**Still open,** each with an expected failure there. A hopeless stop in a slowed run gives up after 48 s. And if only writes of over 16 KiB hang, a stop waits for as long as their bytes take at 250 kB/s. Giving up sooner would drop the steps of a stop on a narrow link, which looks the same.

**Cost.** The most overloaded runs have less patience with their machines. 200 machines on 3 cores mostly ran at a factor of 8, and were not measured again.

**Found later,** when a change of the launch shifted the simulation's draws. The first of those tests then failed on about one seed in three. A silence counts only as far as the watcher has looked in the store, and its first look came
after three hints, which is 6 s at the greatest slowdown. It now comes after three eighths of the timeout at the latest, as it does in any other run. The test passes on all of 12 seeds.
