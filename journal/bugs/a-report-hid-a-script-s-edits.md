# A report did not say that a closed loop had changed the model

**How it showed.** After `run(50)`, `E.set(I_e=500)` and `advance(50)`, the page had 500 pA as if it had held from the start.

**Found by.** An independent search of the clients.

**Cause.** The page listed only changes of the whole model, and named the time of its model only beside those.

**Fix.** The edit that the page describes is listed too.

**Test.** `test_a_report_says_since_when_the_edit_of_a_loop_holds`.
