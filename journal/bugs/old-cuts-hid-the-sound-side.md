# Old cuts hid the sound side of a partition

**How it showed.** One of five machines was cut off. Then the partition moved, and left it on the side with three, as many as the run needed. Nothing was committed any more.

**Found by.** An independent search of the cluster under faults.

**Cause.** The leader chose a side by all cuts that it had ever seen, and those were forgotten only after commits.

**Fix.** For that choice a cut counts until the next commit, and for at most two failed epochs for each machine. One that lasts shows again by then.

Random cuts in the simulation then showed 5 halts in 300 runs, as the same search had seen with one fixed set of cuts: the last resorts took their turns in a circle that missed the sound machines.
Now no epoch has two machines that are known to be cut from each other, if as many others can be found. Each failed epoch then shows a new cut. None of 600 runs halted.

**Rejected.** Forgetting by the clock. With slow builds a cut would be forgotten before the search had found the side.

**Test.** `the_larger_side_goes_on_although_one_of_its_machines_was_cut_off_before`, `and_however_the_cuts_change` and `and_if_only_one_set_of_machines_is_sound` in the simulation.

**Cost.** None was measured.
