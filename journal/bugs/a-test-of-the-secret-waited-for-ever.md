# A test of the secret's renewal waited in vain

**Replaced** by [encrypted connections](../encrypted-connections.md): the secret now signs only hints, and is not renewed for its rights.

**How it showed.** `a_machine_that_slept_through_a_renewal_joins_again_and_holds_nobody_up` failed in CI with "waited in vain for a new secret". It passed 48 times of 48 elsewhere.

**Found by.** CI.

**Cause.** The test was wrong in two ways, and the log does not tell which of them struck. It opened the secret to all readers, and took for granted that those may not write the store.
Under a umask of 0 they may, so nothing needs renewing, and it fails every time. It also started the next launch as soon as it had sent SIGSTOP. A machine that has not stopped yet, or whose last heartbeat
is still on its way, is rightly taken for live.

**Fix.** The test sets the store's rights itself, and `Job::pause` waits until every thread has stopped. Its assertions, options and limits are as they were. CI sets its own umask.
The tests of the workspace and of the package were then run under a umask of 0, and one more rested on it: `the_secret_is_agreed_and_private`.

**Test.** The same, under the umasks 0, 022 and 077.

**Cost.** None.
