# Old cuts hid the sound side of a partition

**How it showed.** One of five machines was cut off. Then the partition moved, and left it on the side with three, as many as the run needed. Nothing was committed any more.

**Found by.** An independent search of the cluster under faults.

**Cause.** The leader chose a side by all cuts that it had ever seen, and those were forgotten only after commits.

**Fix.** For that choice a cut counts until the next commit, and for at most two failed epochs for each machine. One that lasts shows again by then.

**Rejected.** Forgetting by the clock. With slow builds a cut would be forgotten before the search had found the side.

**Test.** `the_larger_side_goes_on_although_one_of_its_machines_was_cut_off_before` in the simulation.

**Cost.** None was measured.
