# A long sample of a function ended some steps early

**How it showed.** A function that changes after 5 minutes did so at least two steps early.

**Found by.** The audit of e943d4d.

**Cause.** To forgive the error of a division, a millionth of the interval was added to the time.

**Fix.** What is added is at most a thousandth of a step.

**Test.** `a_long_sample_holds_to_its_last_step` in `crates/equations/tests/equations/language.rs`.

**Cost.** Only functions whose samples last more than 1,000 steps can change.
