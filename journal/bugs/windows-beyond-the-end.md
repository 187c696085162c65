# The last window of shorter results counted spikes after their end

**How it showed.** `rv.run` for 40 ms, on a store that had one window of 100 ms, gave results whose `windows()` had the whole of it, with all its spikes.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The log has only the counts of whole windows.

**Fix.** The last window ends with the results, and is counted from its spikes, as `rates()` does.

**Test.** `test_the_windows_of_shorter_results_count_only_their_spikes` in `tests/package/test_rerunning.py`.

**Cost.** If some spikes were not recorded, such a window cannot be counted, and `windows()` says so.
