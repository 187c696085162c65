# Spikes were committed twice after a join and losses in a row

**How it showed.** Within one window a machine joined, another was lost together with its keeper, and a third was lost during the replay. The run exited with 0.
Some spikes were in the commit twice, and its counts, digest, samples and signals were wrong. The dynamics and the weights were right. `verify` called the store sound.

**Found by.** An independent search of the cluster under faults.

**Cause.** After a handover the log carries the window's output so far, and neurons that take those steps again must drop theirs. Only `Computation::stream` did that, at the end of a stride.
A link that broke within the stride made the rank return before it. The next recovery flushed what the recorder still held, without a look at what was carried.

**Fix.** All output of a rank leaves through `WindowTracker::to_save`, which drops what is carried. So it no longer matters by which way a stride ends.
Calling `stream` before the early return would have mended this case too, but would have left the rule with one of four callers.

**Test.** `no_carried_output_is_handed_over_again_whenever_a_link_breaks` in `crates/run/src/rank/tests.rs` runs the real loop, and breaks a link at each of its calls in turn.

The simulation's `losses_in_a_row.rs` also has runs of two machines, in which a replay lacks its copies after fewer faults.
A closed loop's inputs were suspected too. By reading, they were safe: a machine drops the inputs of all pieces from an earlier epoch. The [commit's check](a-commit-took-any-output.md) now covers them.

**Cost.** None.
