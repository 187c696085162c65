# A store owns its connection lists

**Decision.** A store keeps a copy of each connection list, named by its contents, and a model in Python holds the bytes of its lists. No
path stands for data that somebody else must keep.

**The problem.** The genesis named each list by its absolute path. Moving a store that Python had made, or deleting a
list's file, left a run that could be read but not repaired, extended or forked. In Python, `FromArrays` wrote to a
temporary folder that lived as long as the first model did. A deep copy, a pickle or a dictionary kept only the path.
Both have one cause: a path stood for data that nobody was bound to keep.

**In the store.** These were reasoned about, and only the last was built.

1. Paths relative to the store. That helps only files that happen to lie inside it, and does nothing for S3.
2. The rows in the genesis. Every reader parses that record, and a list may be larger than memory.
3. Parts in our own format. They have checksums, but a rank would need a second reader, and other tools could not open them.
4. A copy of the Parquet file, named by its contents and durable before the genesis, as parts are before their commit.

The digest of the rows, which the model already has, serves as the checksum. The price is one more pass over each list
at a launch. Machines that begin a run at the same moment may each copy the list; in a directory the first copy stays.

The first idea was to name a copy by the digest of its rows alone. But a run may be resumed with the same rows in another
order, and ranks, which start before the store is opened, check the footer of the file that they were told of. With the
footer's digest in the name, a launch knows the path and the footer beforehand, and such a launch just adds its own copy.

**Who reads the copy.** In a directory the ranks do, so the original may go while the run lasts. On S3 they go on
reading the launch's own file, since a second copy in every machine's temporary folder may not fit there.

**A model file whose list is gone.** "The same command resumes" should stay true. Taking the store's copy for any
missing file would hide a mistake: whoever points the model at a new list, and mistypes its name, would get the old
results. So the copy stands in only if the same projection read a file of the same name, and the command says so.
A store can also be given in the place of the model file.

**In Python.** Counting references to the temporary file would mend `deepcopy`, but not a pickle that is read
tomorrow, or a child process that outlives its parent's model. So a model holds the Parquet bytes, and writes a file only
for the length of a call or a run. Copying and pickling then need no code at all, and `to_dict` carries the bytes as
text. `Run.model` refers to its store instead, because plots ask for it and its lists may be huge.

**A process reads a large list once.** A script's trials launched the same 15 million rows again and again, and each launch read them for the summary, the index,
the counts of the plan and the store's check. One pass now gives the first two, and a process remembers it for lists of 65,536 rows or more, by inode, size and times.
The time of modification alone would trust a file that `cp -p` has replaced. The inode's own time would forget a file whenever a store links it, so a new link
excuses that. A file that was written within the last tick of the clock is not remembered. `verify` always reads, and so does a rank that takes rows.
