# Access control lists gave the secret to readers, and locked the owner out

**How it showed.** In a store that its group may write, a default list for a mere reader let that reader open the run's secret. And after a colleague had extended a run that was
shared by a list, its owner could not remove it, or under the umask 027 even read it.

**Found by.** The audit of e943d4d.

**Cause.** Sharing knew mode bits, and copied a list without reading it. On a file with a list, the bits for the group are the mask, so raising them let in every inherited
entry. And a copied list names the owner only as "the owner", who on a colleague's folder is the colleague.

**Fix.** Mode bits and lists are read into one table of who may do what, with every user and group by its id: `directory/acl.rs`. A new file or folder gives all rights to
those who may write the root. The secret starts from an empty table, and not from what it has inherited.

**Test.** `an_access_list_lets_its_writers_and_the_owner_take_turns_and_keeps_the_secret_from_its_readers`.

**Cost.** Two or three more calls for each file that is made in a shared store.
