# A run had the list that was in the file by then, and not the one that was connected

**How it showed.** Two lists were written to one file name in turn, and each was connected. The run had the second twice.

**Found by.** The audit of e943d4d.

**Cause.** Python hands the command a model with each list's summary, and `Model::load` replaced that summary unchecked.

**Fix.** A summary in a model file must have the rows that the file has now. Python makes the same check before it hands a file on, since `Model.save`
writes only the name.

**Test.** `test_a_file_that_holds_another_list_by_now_is_refused` in `tests/package/test_lists.py`.

**Cost.** A launch from Python reads each of the user's own lists once more, and so does `Model.save`.
