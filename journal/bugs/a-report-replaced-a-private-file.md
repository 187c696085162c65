# A report replaced a private file with a readable one

**How it showed.** If the name of a report or an export was a link to a private file, that file was replaced by one that all could read. A colleague could lay such a link in a shared folder.

**Found by.** The audit of e943d4d.

**Cause.** `AtomicFile` followed any link, and made its draft with the rights that the umask allows.

**Fix.** It follows only the user's own links at that name, and refuses another's. The draft gets no right that the older file lacked, and the older file's group.
If it cannot have that group, its own gets no more than everyone else had.

Three ways round that were found afterwards. The HDF5 library opened the draft again by its name, so a second user who swapped each draft for a link destroyed a private file at the third
export. It now gets the open descriptor. Python's `Report.save` and `Model.save` followed any link, and now refuse another user's. And the group's bits of a file with an access control list are
the list's mask, which the draft took for the rights of its group.

**Test.** In `exports.rs`, `a_private_file_stays_private_and_only_the_user_s_own_link_leads_to_it`, `a_draft_is_never_opened_again_by_its_name` and
`a_file_that_a_list_opened_to_one_colleague_is_not_opened_to_its_group`. In Python, `test_a_report_and_a_model_are_saved_through_no_link_but_the_user_s_own`.

**Cost.** A link that a colleague made in good faith is refused too. The entries of the older file's list are not kept.
