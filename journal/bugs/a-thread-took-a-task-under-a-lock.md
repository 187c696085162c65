# Building from a connection list could hang

**Seen.** A test on random models stood still with all threads asleep. One thread was in `row_groups` twice, and waited for the lock that it held itself.

**Cause.** A list is scanned under a lock, in a thread pool of its own. The engine's builders and the reader of weights are threads of another Rayon pool.
Such a thread takes its own pool's next task while it waits for a second pool, and that task wanted the same list.

**Fix.** A plain thread waits for the list's pool, and the caller only joins that.
