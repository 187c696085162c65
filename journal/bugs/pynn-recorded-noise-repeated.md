# A recorded NoisyCurrentSource that was started again gave the same noise

**How it showed.** Each presentation got the same current to the bit.

**Found by.** The audit of e943d4d.

**Cause.** The script's process draws a recorded noise, and numbered the draws from `start`.

**Fix.** A draw is keyed by the step at which it begins.

**Test.** `test_a_noisy_current_that_is_started_again_gives_new_noise` in `tests/pynn/test_repetitions.py`.

**Cost.** Recorded noise has other values than before, unless it starts at 0 and is drawn at every step.
