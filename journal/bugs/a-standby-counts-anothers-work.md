# A launch that stood by counts the other's work in its summary

**How it showed.** A second launch took over at 441 s and computed 297 s more. Its summary gave 664 s as `simulated_ms`, and a speed to match.

**Found by.** A tester of the core, in the last check.

**Cause.** Not traced. The count seems to begin at the commit that the launch found when it started.

**Fix.** None: it is a known issue.

**Test.** The expected failure in `tests/known_issues/test_summary.py`.

**Cost.** None.

**Tried in vain.** Nothing was tried.
