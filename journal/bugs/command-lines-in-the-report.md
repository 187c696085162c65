# The report held command lines that it did not show

**How it showed.** A token that a script was given stood in the page's source.

**Found by.** The audit of e943d4d.

**Cause.** The whole provenance was embedded.

**Fix.** Only the user, the time and the git commit of the first launch are, with the note.

**Test.** `test_the_report_holds_only_those_facts_of_a_launch_that_it_shows` in `tests/package/test_variables.py`.

**Cost.** None.
