# A job that was killed at each time limit never got ahead

**How it showed.** By reading: a large state makes a window last up to 100 s for each GB on S3. A job that is killed sooner commits nothing, and the next does the same. The simulation then showed it.

**Found by.** An independent reading of the promises against their history.

**Cause.** The length of a window followed only from the cost of a save.

**Fix.** A launch that follows one without a commit saves at once, and doubles its windows from there. So it keeps about half of its work whenever it is killed.
At first the launch after that had long windows again, so every other job was lost. Now its epochs say that jobs are short, and so do those of all later launches until the run is finished.
The first job still loses its one window: to begin every run with short ones would cost each several saves. A job that is too short for a load and one save still gets nowhere.

**Test.** `a_run_gets_ahead_although_each_job_is_killed_before_its_window_would_end` and `and_each_job_after_the_first_commits_a_good_part_of_its_steps` in the simulation.

**Cost.** Such a launch makes about ten more saves if a window would last a quarter of an hour.
