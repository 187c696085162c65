# `diff` left out the differences that followed another

**How it showed.** After a projection with another synapse model or target, a weight of -10 against -500 in the next projection was not mentioned.

**Found by.** The audit of e943d4d.

**Cause.** The facts of all projections were one list, and two lists were compared only for as long as their places lined up.

**Fix.** Each projection is a section of its own, as each population was, and facts are paired by their keys. If the section at the same place has another name, that is said, and the rest is compared
with the section that has the same name, if there is one. So one inserted projection does not make all weights seem to differ.

**Test.** `edits::a_difference_hides_no_other`. One case of `overrides_change_what_they_name_and_no_more` pinned such an omission, and now expects the second line too.

**Cost.** The message that refuses another model can be longer.
