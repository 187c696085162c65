# A machine that paused while it computed alone was kept

**Found by** runs of real processes in which one machine kept pausing.

**How it showed.** If that machine had all neurons, it kept them, although others stood by.

**Cause.** A machine was charged only what others waited for it, and nobody waits for the spikes of a machine that computes alone. The calibration took the pauses for dear neurons.

**Fix.** A heartbeat tells for how long its machine has stood still in all, by its own clock. A machine that computes alone is charged that time. Only one that has not paused for 30 s can take its place, so nothing moves if the whole host pauses.

**Cost.** One more field in the heartbeat of a machine that has paused.

**Test.** `laggards::one_that_pauses_while_it_computes_alone_hands_over_to_a_spare` in `crates/plan`.
