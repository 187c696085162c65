# Python did not show the warnings of a launch

**How it showed.** A script was never told that all its trials are the same.

**Found by.** The audit of e943d4d.

**Cause.** The command prints some warnings as plain lines, which `Job` kept only for an error.

**Fix.** `Job` shows them like the warnings that come as events.

**Test.** `test_the_warnings_of_a_launch_are_shown` in `tests/package/test_running.py`.

**Cost.** None.
