# A store that was away while ranks read a list ended their machine

**How it showed.** A file system was unmounted for 3 s during a build. The machine exited with 1, where one without lists waits.

**Found by.** A tester of the core.

**Cause.** Ranks read the store's copy by its path, and any error of a build was fatal.

**Fix.** A rank tries the original too. If it can read neither, it counts as lost, so the ranks start afresh, and their next epoch can only begin when the store is back. Six such losses without a commit end the machine, with the reason.

**Test.** `a_build_that_fails_to_read_a_list_is_tried_again`.

**Cost.** A file that is gone for good is reported after six tries.

**Found later,** by a tester of this fix. On S3 ranks read the user's file, and nothing waited between their tries, so a file that was away for a second still ended the machine. After a second loss without a commit it now downloads the
store's copy of each list whose file is gone or has changed, before it starts its ranks again (`test_ranks_go_on_with_the_copy_of_a_list_whose_file_has_changed`, on Ceph).

**Tried in vain.** At first the machine left the run after the six losses, downloaded the copy, and joined again. Another tester showed that it had no heartbeat meanwhile, so that a plain `remove` deleted
the run, and that a stop or an outage of S3 then ended it with 1. A third found that the next version made its folder before it knew that it needed one, so that a missing `TMPDIR` ended a healthy
machine (`test_ranks_whose_list_is_sound_need_no_folder_for_downloads`), and that a stop during the download could print a panic.

**Under MPI** no rank can be started afresh, so a job that could read neither file still ended. Now such a rank waits for 4 s and asks for a new epoch, in which all build again. That too can begin only when the store is back, and is tried six times
(`a_job_outlasts_a_list_that_is_away_for_a_moment`). It costs a field in the heartbeat, and a file that is gone for good ends the job after 24 s.
