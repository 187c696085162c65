# Two spikes of a parrot in one step ended a run with a weight recorder

**How it showed.** Ten pairs of Poisson parrots at 50 Hz, with STDP in both directions, raised `Unsupported` at a random time within 2 s. NEST and the last release run that.

**Found by.** An independent check of the fixes of the front ends. [The fix for parrots](a-parrot-fired-once-in-a-step.md) had caused it.

**Cause.** The weights within a burst come from a fork that fires fewer spikes. That fork was taken just before the burst, so the script had to know the burst beforehand.

**Fix.** A burst of the ranks' own parrots is worked out afterwards. A copy of the simulation follows the history up to the step before it. A fork of that copy
begins with a negative count in the parrot, which so fires fewer spikes. The model and the stored run are as they were.

**Test.** The two tests of `tests/pynest/test_weights.py` in which a recorder `follows` parrots. They compare each event with NEST's.

**Cost.** A fork for each further spike of a step, and one more simulation of the network on the script's machine, up to the last burst. Nothing if there is no burst.
