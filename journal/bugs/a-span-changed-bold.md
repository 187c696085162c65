# A range of time changed the values of BOLD

**How it showed.** `signal --from 20000` moved BOLD by two thirds of its peak, and the LFP lacked the first 6 ms of any range.

**Found by.** An independent trial of the manual as a user, at dba2d284.

**Cause.** The source was cut to the range before the signal was derived. The tests expected that.

**Fix.** Both are derived over the whole stretch of their recording, and then cut: in the command, Python, the exports and the report. Python's own code for the LFP is gone.

**What went wrong.** At first the files of a stage took their baseline from later stages too. An independent trial of the fix found that: `test_the_files_of_a_stage_have_its_own_bold_whatever_came_later`.

**Test.** `test_a_range_of_time_only_selects_rows`, and the other tests of `test_signal_files.py`, which now expect rows of the whole signal.

**Cost.** A short range of a derived signal reads all of its source.
