# A repeated launch or sweep replaced a note that was written by hand

**How it showed.** One run of `sweep --note scan` was given a note of its own, to keep it. The same sweep again made it `scan` without a word, and `prune --note scan` deleted the run.
A repeated or requeued `run --note` did the same.

**Found by.** A tester of the operator's tools.

**Cause.** Every launch wrote its note, and so did a sweep for each finished run, since [another fix](a-finished-sweep-dropped-its-note.md). Nothing told whose note was there.

**Fix.** The store also keeps the last note that came with a launch. A launch replaces the run's note only if it is that one, and writes nothing if it repeats it. A new note that is
turned down gets a warning, once.

**Test.** `a_sweep_replaces_its_own_note_and_never_one_that_was_written_by_hand` in `sweeps.rs`, for finished runs and for launches.

**Cost.** One more small file in format 3, and two reads for a launch with a note. A note by hand takes `ranvier note` to replace.

**Found later.** A tester of that fix found that a note which was removed by hand came back, and that a launch which repeated a note by hand made it its own. In both cases a launch now writes nothing
(`a_note_that_was_removed_by_hand_stays_away_and_one_that_a_launch_repeats_stays`). So the note of a launch that is killed between its two writes counts as one by hand.

A note by hand was also lost if it came between a launch's read of the old note and its write of the new one, as the author of the fix had foreseen. A store has no compare-and-swap, so a launch now never writes over the note's file. It records
beside it which text is outdated, and its own note counts only while the file has that text. A note by hand ends in an empty line, so it is kept even if it has a launch's words.
The test is `a_note_by_hand_outlasts_that_of_a_launch_whenever_it_is_written`. It costs one more small file, and two more reads for whoever shows a note. Earlier builds show the note of the first launch, and leave that file when they remove the run.
