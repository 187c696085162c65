# A launch that stood by counted the other's work in its summary

**How it showed.** A second launch took over at 441 s and computed 297 s more. Its summary gave 664 s as `simulated_ms`, and a speed to match.

**Found by.** A tester of the core, in the last check.

**Cause.** A machine added up every commit that it read after its launch, whoever had computed it.

**Fix.** A machine that runs alone counts the windows of its own epochs. One among several counts from the first epoch that it is a member of, since its summary speaks for them all.

**Test.** `a_second_launch_stands_by_and_takes_over` in the simulation of `epoch`.

**Cost.** None.

**Tried in vain.** Nothing.
