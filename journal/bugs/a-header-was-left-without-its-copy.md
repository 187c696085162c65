# A header was left without its copy

**Found by** an independent test of clusters under faults, which gave launches random errors of the store and then compared `log-copies` with the log.

**How it showed.** The write that begins a run took effect, and reported an error. The run finished, `verify` passed it, and its header had no copy. Losing that one file later made the run unreadable.

**Cause.** A copy follows only a write that is known to have succeeded. A launch makes up for missing copies when it tests the store, but the creator had marked that test as done.
Other machines used to cover for it. Since [one of eight or more does all that takes a listing](../a-quicker-launch.md), nobody did.

**Fix.** A passing error while the run is created takes that mark back. It costs one more test of the store, and only after such an error.

**Still open.** A later record stays without a copy if its write reports an error after taking effect, or if its leader dies at once and a machine that is already running takes over.
The rule should be that whoever appends a record first makes sure of the copy of the one before, unless it has made that itself. That changes every takeover, and was not built.

**Tests.** `tests/known_issues/test_copies.py` has the fixed case, and the open one as an expected failure.
