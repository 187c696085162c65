# The plan left out the spikes of a rank that is ahead

**How it showed.** 200,000 sources at 1 kHz on one rank fed a slower one. `plan` gave that rank 35 MiB, and it took 114. With a million sources it took 355 MiB for 105.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** [The lead](a-rank-ran-so-far-ahead-that-no-window-ended.md) bounds the spikes that wait in a slower rank, but the plan did not count them. And the bound counted each spike once,
though it passes through three buffers that keep their room.

**Fix.** The lead counts three copies. A rank's need has a twentieth of its memory for them, or less if all that it hears from other ranks in 512 steps is less, and at least the spikes of 32 steps: `resources/lead.rs`.
The two cases now take 116 MiB of 235, and 172 of 309. With `--memory 300MiB` they take 42 of 44, and 172 of 176.

**Test.** `the_plan_counts_the_spikes_that_wait_in_a_slower_rank`.

**Cost.** The room is counted also where spikes keep the ranks together, and none ever waits. That is at most 12 KiB for each spike that a rank hears in a step, so 12 MiB for a million neurons at 10 Hz.
Where bytes decide the lead, it is a third as long.
