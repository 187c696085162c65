# A stranger's text is escaped where it leaves, and a link of unknown owner is not followed

**What stands.** One function makes every CSV cell of text, and one escapes every message of the Python package. In a container without root, nothing is changed through a link whose owner the container hides,
unless the link lies in `/` or `/dev`. This replaces the part on containers in [the fix for a colleague's link](bugs/a-link-on-the-way-to-a-store.md).

## Text

Escaping had been added to one printer after another, and each new one began without it. The header of `ranvier signal` guarded against formulas, and a sweep's table did not. Python's tables escaped their cells, and its errors did not.
Refusing odd names at the door would not do, since paths, notes and old stores are not ours to refuse, and a refusal has to quote the name.

A search for every write to stdout, stderr, a CSV file or an exception found these ways out:

| way out | goes through |
|---|---|
| the command's notes, tables, JSON and progress | `printable` of `crates/export` |
| a sweep's table, and the header of each CSV that the command prints | `csv_cell`, which also puts an apostrophe before a formula |
| Python's errors, warnings, progress and tables | `printable` of `_text.py` |
| an `OSError` or a `ValueError` of the native module | `printable` of `crates/export` |
| the report | JSON with `<` escaped, as before |

Python has a function of its own, because a path with undecodable bytes cannot be passed to Rust as a string. A cell such as `-1.5` is a number, and gets no apostrophe.
A sweep compares an older table with its cells as they would be written, or it would set its own table aside at each call.

## Links

Such a container shows one owner for root and for all colleagues. The earlier rule followed that owner's link to add a file, and refused it to replace or remove one.
So a colleague could still have a store written into another folder of yours, and each caller had to state its intent.

| option | cost |
|---|---|
| follow such links | a colleague chooses where your files go |
| follow them if the link's folder is closed now | it may have been open when the link was made |
| never follow them (chosen) | root's link is refused too, so the refusal prints the real path |

Clusters keep the links to their scratch folders in `/`, where no colleague can write. `/dev` is the same, and a shell names a pipe by its link `/dev/fd`. Reading through any link stays allowed, since it changes nothing.

**Tests.** `tests/operating/test_text.py`, `test_colleagues.py`, and those of containers in `crates/cli/tests/processes/colleagues.rs`.
