# The summary left out all that came before a new secret

**How it showed.** After `chmod -R a+rX` on a live store, the summary had 635,209 as `simulated_ms` for 900,000, and 8.1 s as `build_s` for 0.02.

**Found by.** A tester of the core.

**Cause.** A launch joins again as a new machine, and each machine began to count at zero.

**Fix.** A machine leaves its `CostSoFar` with the launch, which gives it to the next. That one adds what was committed in between, and counts on.

**Test.** `the_summary_covers_the_time_before_a_new_secret` in `secret.rs`.

**Cost.** A machine that joins again reads the commits that it has missed. They stay out of the summary if that fails, or if it is stopped first.
