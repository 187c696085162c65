# A changing rate made many parrots slow

**How it showed.** 20,000 rates into 200 parrots took 9 s for 0.3, and a sine into 5,000 took 14 s for 0.8, with ten times the memory.

**Found by.** An independent check of the fixes of the front ends. No release had it.

**Cause.** [The fix of the parrots](a-parrot-depended-on-its-block.md) stopped the run to set each rate, and had the script make the spikes of sines.

**Fix.** Such parrots are neurons with a Poisson drive again, now that those [can fire several times in a step](a-parrot-fired-once-in-a-step.md). A first
fix summed all rates into schedules and sines for the `gamma_source`. It worked, and its 120 lines became needless.

**Test.** `test_the_ranks_follow_a_changing_rate_by_themselves` in `tests/pynest/test_parrots.py`.
