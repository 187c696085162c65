# A store's model could name a private connection list

**How it showed.** In the header of a store, a list's summary was replaced by the path of a private list. `ranvier run theirs --out theirs --set name=x --overwrite` then copied that list into the store.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A saved model was taken as it came, and any change of a model reads the lists that have no summary yet.

**Fix.** A saved model with such a list counts as damaged. One with a summary can only lead to a file whose digest its writer knew.

**Test.** `a_saved_model_cannot_name_a_list_that_is_yet_to_be_read`.

**Cost.** None.

**Tried in vain.** At first this also refused `Model.save` and sweeps with lists, which passed their text through the same reader only to lay it out. They no longer do.

**What it broke.** Python writes a model file through the same reader, so `Model.save` and `rv.sweep` failed for any model with a list. They now use
`Model::with_unread_lists`, which opens no file. The tests of lists in `tests/package` showed it.
