# A model stays a tree until it is checked

**Decision.** A model stays the tree of its file, which overrides edit and the log stores, until one walk checks it and gives the typed
`Network`. Two models are compared by what they mean, not by how they are written.

**The problem.** A model file has four consumers: the checks, overrides with wildcards, the log that stores it, and
the comparison that refuses to resume with another model. Errors must name a population and suggest a spelling.

**Options.** These were reasoned about, and only the last was built.

1. Structs with `serde` derives. Least code for valid files. But a value is a number or a table, and a rule a
   string or a table: untagged enums, whose errors say only that no variant matched. The valid `params` depend on a
   sibling key. Overrides would have to go to a tree and back anyway.
2. The same with hand-written visitors: as long as the checks, and still without the population's name at hand.
3. Keep the parsed tree, and walk it once into the typed `Network` (2fbea0b). JSON and TOML share all but the
   parser, and an override is an edit of the tree. The price is that the keys are listed in `schema.rs` and used
   as strings in `check/`.

The walk carries no path. On an error it searches the tree for the offending node's address, so valid models pay
nothing for good messages. The 1.9 MB macaque model is checked in some tens of ms (one run, on a busy machine).

**Comparison is of meaning.** Comparing trees would refuse to resume after `250` became `250.0`, or a default was
spelt out. So both models are checked and the networks compared, fact by fact. A property test nudges one number
of a random model and demands a reported difference exactly when the networks differ.

**Connection lists.** The first idea was for `check` to read each list. But a finished run has to be readable after
its list is gone, and a list that changed under the same name has to differ from the one in the log. Both need the
list's summary to be part of the model. So it is read when it enters the model, and `check` opens no file.

In 2fbea0b a rank that rebuilt compared only the list's row count and extremes with that summary. That is too weak:
a list drawn again with another seed while a run lasts would pass, and silently rewire it. A rank reads only its own
row groups, so it cannot recompute the digest. A digest of the footer was [too weak as well](bugs/a-list-changed-under-a-live-run.md).
The launch now gives it a digest of each row group.

**What counts as impossible.** Draws come from the inverse distribution function, so they have known extremes, and
"a delay could round to 0" is decided exactly: an unbounded normal(10, 0.5) is valid, normal(1.5, 0.75) is not.
The same method could draw from far beyond 8 deviations. We refuse that anyway, because `mean` -87.8, `std` 8.78,
`min` 0 is a mistaken sign, and would otherwise run with weights near zero.
