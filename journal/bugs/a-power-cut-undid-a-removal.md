# A power cut brought back the records of a removed run

**How it showed.** In 1 of 3,000 schedules, `SEED=3070000523`, the launch after a removal and a power cut was refused, since the store had "lost the start of its log".

**Found by.** The seeded simulation, on fresh seeds.

**Cause.** A removal synced the deletion of each record that it had listed, and then deleted its mark. Here the first try deleted all five records and lost an answer. The second listed none, synced none and deleted the mark,
and the power cut brought back the records alone. A real directory was spared, since syncing one name there syncs its whole folder. But the backends did not promise that.

**Fix.** A backend can now make all deletions in a folder durable, whoever has made them. A removal does that for the log and the parts before its mark goes.

**Test.** `upkeep::a_power_cut_just_after_a_removal_leaves_a_place_in_which_a_run_can_begin`, which cuts the power after 100 removals on a flaky store, and so rests on no single seed. `seeded::a_run_begins_after_a_removal_and_a_power_cut` keeps the seed that showed it.

**Cost.** One sync for each folder of parts, in place of one for each record.

**Tried in vain.** Nothing.
