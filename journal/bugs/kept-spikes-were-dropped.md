# Kept spikes were dropped, and a stop then lost its steps

**How it showed.** In a long fixed `--window`, a machine was lost after the survivors' spikes had passed a 64th of their memory. All went back to the last commit, and a stop committed nothing new.

**Found by.** A tester of [stops in turns](a-stop-needed-room-for-the-whole-model.md).

**Cause.** A rank without room dropped its older spikes, and only windows by the clock ended early for that.

**Fix.** Those spikes go to temporary files, up to 16 times the room in memory. As soon as any have, a fixed window ends early too, which frees the files.

**Rejected.** An early commit alone: with little memory the room lasts for less than the second that a commit takes. Ranks that wait for room: they would crawl if the spikes in flight filled it.
Files alone: they would grow with the window, and `TMPDIR` is often memory. Turns that begin at the commit: each shortest delay costs a build.

**Test.** `test_a_stop_in_turns_commits_a_window_with_many_spikes`, `test_a_survivor_keeps_its_work_however_many_spikes_the_window_has` and `spikes_beyond_the_bound_are_spilled_until_a_commit`.

**Cost.** More commits than `--window` asks for, one whenever a rank's spikes fill a 64th of its memory. A damaged file ends its rank, whose machine then loads the last commit.

**Found later,** by a tester of this fix. A stop, or a join without room for a handover, asks for the fixed window's own end, and a recovery inherits that. No early end was then asked for any more.
Such an end now gives way once spikes are spilled: `the_far_end_of_a_fixed_window_gives_way_once_spikes_are_spilled`.

**What is left.** Spikes are still dropped if the files are full too, or if neurons move before the early commit.
