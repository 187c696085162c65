# exponential_euler gave noise Itô's meaning

**How it showed.** The mean of `dx/dt = sqrt(x/ms)*xi` stayed at 100, where by Stratonovich, which the docs promise, it rises by 2.5 in 10 ms.

**Found by.** The audit of e943d4d.

**Cause.** The method holds functions and other variables at their values from the beginning of the step, also where they multiply the noise.

**Fix.** An equation whose noise has such a factor is solved a second time, with those values from the middle of the step. Equations with additive
noise, or with a factor that is linear in their own variable, keep their programs.

**Test.** `noise_has_the_meaning_of_stratonovich_under_exponential_euler` in `crates/engine/tests/engine/equations.rs`.

**Cost.** Numerics version 6, and twice the arithmetic, for those equations.
