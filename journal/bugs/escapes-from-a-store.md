# Text from a store could command the terminal

**How it showed.** A note with escape sequences erased its own row in `prune`, or set the clipboard of whoever ran `list` or `status`.

**Found by.** The audit of e943d4d.

**Cause.** Notes, names and messages were printed as they were.

**Fix.** The command's few ways to print text spell control characters out, as `\u001b`. That is also valid within JSON, which leaves some of them as they are. A line break cannot begin a false row.
Python's tables, such as the list of runs, were missed at first, and now do the same.

**Test.** `text_from_a_store_cannot_command_the_terminal`, and `test_a_note_in_a_table_cannot_command_the_terminal`.

**Cost.** A tab in a note is spelt out too.
