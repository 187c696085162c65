# Gaussian noise repeated itself when it was started again

**How it showed.** A run was given noise from 0 to 50 ms, and after a change, or in a fork, from 100 to 150 ms. The second presentation had the very
numbers of the first. A new `interval` brought old numbers back too.

**Found by.** The audit of e943d4d.

**Cause.** `NoiseSampler::at` keyed a draw by the number of intervals since `start`.

**Fix.** A draw is keyed by the time at which its interval begins, which no later stage can have again.

**Test.** `gaussian_noise_is_new_noise_when_its_start_or_its_interval_is_changed` in `crates/engine/tests/engine/stimulus.rs`.

**Cost.** Numerics version 6. Gaussian noise has other numbers, unless it starts at 0 and its interval is one step. Counting intervals from time 0
would have kept more of them, but would still repeat numbers after a longer `interval` is set.
