# A colleague's link on the way to a store was followed

What this says of containers has been replaced by [a simpler rule](../text-and-links-of-strangers.md#links).

**How it showed.** With `theirs` a colleague's link to a private folder, `--out theirs/run --overwrite` replaced the private run. So did a link of one's own that led to theirs. And in a container without root, root's link in the place of a store was refused.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Only the last name of the path was looked at, as it was given. Such a container shows root and all other users as the same.

**Fix.** Before a folder is first changed, a path that has links is walked one name at a time, and must end at the folder that was opened. Each link must be root's or our own, or lead to a folder that its owner may change anyway: their own,
or one without the sticky bit that they may write, by its mode or its list. So a lab's shared folder works. The folders of sweeps, of exports and of what Python saves are checked in the same way.
In a container, a link that may be root's is followed, but not to remove a run.

**Test.** `links::another_user_s_link_lets_us_change_only_a_folder_of_theirs`, `a_colleague_s_link_may_lead_to_a_folder_that_their_group_shares`, `exports::a_private_file_stays_private_and_only_the_user_s_own_link_leads_to_it`,
and `colleagues::in_a_container_root_s_link_leads_to_a_store_but_no_run_is_removed_through_it`.

**Cost.** One `openat` for each name in the path, a few times for each command. A link that an administrator has made to a folder of yours, under another account than root, is refused, since it is just what an attack looks like.
So is a colleague's link to their group's folder on a host that does not know their groups, unless the link itself has that group.

**What is left.** Nothing in a container tells root's link from a colleague's, so no fix is possible there. Neither leads to a removal, and either can have a run or an export written to a folder of yours.
The link's folder is no evidence either. If only we may write it now, it may have been open when the link was made, and outside a container such a link is refused for that reason. Trusting it would trade a refusal that names its remedy for a run that a colleague can have deleted.

**Found later.** A reviewer of the pages showed that in a container such a link had a report *replace* a private file. Now it leads only to a name that is free, and the same goes for exports and for what Python saves
(`in_a_container_no_file_is_replaced_through_a_link_that_may_be_a_colleague_s`). A link in `/` is trusted, since no colleague can write there, and clusters keep their scratch folders behind one. `in_a_container_a_run_is_removed_through_a_link_in_the_top_folder_unless_others_may_write_there` shows that.
The cost: in a container, an export or a sweep's table that is written a second time through any other link of root's is refused, until the folder is named itself.
A tester of that fix found that a link to a folder of root's still passed, also for a removal, since both owners look the same in a container. Such owners no longer count as one, which the same test shows.
So root's link to a folder of its own is refused there too, for a removal or a replacement.
