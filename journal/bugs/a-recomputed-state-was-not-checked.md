# A state that was computed again was not checked in mid-window

**How it showed.** `run.at(350).weights()` gave 1.549 where the run had recorded 1.192, although the same at 300 ms was refused.

**Found by.** An independent review of live edits.

**Cause.** Only the caller compared a digest, and only if its time ended a window.

**Fix.** A `Replay` holds each window that it passes to its commit. A fork, an edited stage and the answer to a repeated script's read all finish their last window first.

**Test.** `test_a_state_that_is_computed_again_is_held_to_whole_windows`, which gives a store's header another model.

**Cost.** A replay encodes the output that it skips, and computes up to a window more. A repeated script whose answers were not saved computes its steps up to about five times over, by the count of steps.

**Left.** A digest covers spikes and samples. A wrong weight that has changed neither by the window's end passes.
