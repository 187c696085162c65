# Planning exactly 2³² − 1 neurons gave a panic

**How it showed.** `ranvier plan --placement interleaved` panicked for the largest model that there can be.

**Found by.** The audit of e943d4d.

**Cause.** A bisection in `Forecaster::end_within` began one past the end of its span, which wrapped round to 0.

**Fix.** It keeps the last end that is possible instead.

**Test.** `the_largest_model_can_be_planned_interleaved` in `crates/plan/tests/plan/choices.rs`.

**Cost.** None.
