# PyNN refused to begin recording one-to-one Poisson sources after a run

**How it showed.** `sources.record("spikes")` after the first `run()` made the next one fail, though the docs let what is recorded change.

**Found by.** The audit of e943d4d.

**Cause.** Such sources become a drive of their targets, and are no neurons of the model. A run cannot gain neurons.

**Fix.** The time so far is simulated again in a model that also has them, silent, with weights of 0 and after all else, so that it comes to the same state. The script goes
on from there. The sources then fire themselves, and the drive brings only what was still on its way.

**Test.** `tests/pynn/test_background.py` demands the same voltages and learnt weights up to there, and from then on exactly the recorded spikes, also when the script resumes.

**Cost.** That time is simulated twice, and has a second store. Keeping silent sources in every model would spare that, but their short delays would slow down all runs on several ranks.
