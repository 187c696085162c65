# A removal that woke late took the copies of a later run

**How it showed.** A launch had copied its parent's state, and was paused before it created its run. Another run came and went in that place, and a process that was removing it was paused too. The launch woke, and finished.
Then the removal woke, and deleted that run's first state. The same went for lists.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Those copies are made before the header, so they look like the leftovers of a launch that has given up. The removal had listed them, and had seen no header.

**Fix.** Each side writes first and looks second. Whoever deletes such copies marks their run as discarded, and then looks for its header again. A run looks for marks once it has its header, on every machine, until it has begun.
So either the copies are spared, or the run does not begin, and says what to do. A launch whose copy of a list is deleted just as it checks it now tries again, where it said that the list was lost.

**Test.** `replacing::a_removal_that_wakes_late_spares_a_fork_that_was_paused_too_or_that_fork_does_not_begin` pauses a removal, and a deletion of leftovers, at each call. The new try is shown by `lists::a_copy_that_is_deleted_as_it_is_checked_is_made_again`.

**Cost.** A listing for each launch of a new run with lists or a parent. A write, a deletion and a look at the headers for whoever deletes such leftovers. Nobody can know that the writer of a mark has ended,
so one that is killed just then leaves an empty file for good. A launch that meets a mark fails, and leaves a run without records to be removed.

**Tried in vain.** On paper: letting that launch remove its own header and begin again. Another machine may have looked before the mark was there, and have begun, so a late deletion could then take a whole run.
