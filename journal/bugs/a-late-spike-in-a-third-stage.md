# From the third stage on, a new spike in the past vanished without a word

**How it showed.** After stages to 100 and 200 ms, a `spike_source` was given a spike at 20 ms. It was never fired, and neither the change nor a fork
said so.

**Found by.** The audit of e943d4d.

**Cause.** Only the latest model was at hand, so every time before the last change was let pass: an earlier model might have fired it.

**Fix.** A spike that the latest model lacks is looked up in the model that computed its step. Those are read only if there is such a spike. For the
time before a fork, its first model stands in.

**Test.** `a_new_spike_in_the_past_is_reported_whichever_stage_it_falls_in` in `changes.rs`.

**Cost.** A spike that only a fork's parent had, and that a later change of the fork brings back, is refused although it was fired.
