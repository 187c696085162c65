# A restart decided whether normalised gap junctions were too strong

**Found by.** An independent test of runs under faults. No release has it.

**How it showed.** `normalise` took a neuron's junctions past their limit at 20 ms. An undisturbed run finished. One that was resumed at 50 ms ended there, and could never go on.

**Cause.** A flag asked for the check after a restart, an edit or an assignment. A periodic pass changes weights too, and happens between the threads' meetings.

**Fix.** The flag is now the step of the next check. Each check sets that to the next pass over any junctions, and the threads meet there.

**Not chosen.** Checking within the pass would need the sum over all of a target's projections, which are in different inputs.

**Test.** `test_gap_junctions_that_a_pass_makes_too_strong_end_the_run_just_after_it`.

**Cost.** A meeting and a listing of the junctions at each such pass. Junctions without `normalise` pay nothing.
