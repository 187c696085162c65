# A report replaced a private file with a readable one

**How it showed.** If the name of a report or an export was a link to a private file, that file was replaced by one that all could read. A colleague could lay such a link in a shared folder.

**Cause.** `AtomicFile` followed any link, and made its draft with the rights that the umask allows.

**Fix.** It follows only the user's own links at that name, and refuses another's. The draft gets no right that the older file lacked, and the older file's group.
If it cannot have that group, its own gets no more than everyone else had.

**Test.** `exports::a_private_file_stays_private_and_only_the_user_s_own_link_leads_to_it`.

**Cost.** A link that a colleague made in good faith is refused too.
