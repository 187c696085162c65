# A stop of coupled neurons dropped its steps after a loss

**How it showed.** With gap junctions, a stop that met the loss of a machine committed nothing more. A leader of such a run that was short of CPU never handed over the lead. The guarantees had been reworded to leave both out.

**Found by.** A comparison of the guarantees with those of the last release.

**Cause.** One rule said that such a run keeps no work after a loss, and all that a stop owes hung on it. But a stop promises that steps are committed, and not that they are taken only once.

**Fix.** The epoch after the loss still begins at the last commit, and says in `repeats_through` how far the survivors had come. A stop owes those steps as it does in a recovery, also below `--min-machines`, and by paging. Only MPI is left out, whose job ends with a lost rank.

**A wrong guess.** The step that the survivors had last told of was not enough: 59 of 300 schedules left a few steps out, since ranks go on until they miss the lost ones. So the stop owes the longest lead of a rank beyond that, which is 512 steps.

**What stays.** The survivors cannot keep their work. The lost neurons would have to be computed again from the values that they read in each step, and those are gone: the survivors hold only the last few.
Keeping them takes 8 bytes for each source and step, which is 80 MB a biological second for each thousand sources, where their spikes take some 10 kB. With a longer window, that soon passes the state itself.
Marking the epoch as a recovery in which each machine rolls back would have needed less code, but the log and the progress would then claim that work was kept.

**Tests.** `tests/operating/test_coupled_stops.py`, and 450 seeded schedules in `so_it_does_if_coupled_neurons_have_to_take_those_steps_again`.

**Cost.** Such a stop takes as long as those steps took, and 512 more. A leader that steps down costs a coupled run its window.
