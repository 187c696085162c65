# PyNN's `overwrite` left segments of the old network in the store

**How it showed.** Only the segments that the new script reached were replaced, so one folder held two networks without a word.

**Found by.** The audit of e943d4d.

**Cause.** Each segment is a store of its own, and overwrote only itself.

**Fix.** Before a script's first run, `pynn/stores.py` looks for other segments in the folder. If one is live, it refuses. Otherwise one step of the new
model shows that it runs, and then they are removed. Removing them after the first run would leave them there whenever that is cut short.

**Test.** `test_overwrite_removes_all_old_segments_once_the_new_script_runs` in `tests/pynn/test_stores.py`.

**Cost.** One further build of the network, if there are such segments.
