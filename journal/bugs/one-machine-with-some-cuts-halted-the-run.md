# One machine with some lost links halted the run

**How it showed.** Of six machines, of which five were needed, one lost its links to three others. The five sound ones were never tried together.

**Found by.** An independent search of the cluster under faults.

**Cause.** Its probe looked like a partition, so it was blamed together with sound machines. Those that were blamed at the same moment were tried again in a fixed order.
And the side of a partition that the leader tried by itself could have a cut within it.

**Fix.** Among those that were blamed together, the one that was blamed less often and cut from fewer comes first. A side leaves out machines until it has no known cut.

**Test.** `the_sound_machines_are_found_whichever_links_are_lost` in the simulation.

**Cost.** None.
