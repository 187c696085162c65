# A stop gave up on a long save

**How it showed.** A save of a large state takes 40 s, and a stop waited for 25. It lost all work since the last commit, which may be the whole run.

**Found by.** The developer who made commits of large states rare.

**Cause.** The limit was meant for a store that is away, and did not tell that from one that is busy.

**Fix.** The leader's heartbeat counts the parts that all workers have written. The 25 s begin anew whenever that grows.

**Test.** `a_stop_waits_for_a_save_of_minutes_as_long_as_that_makes_progress`.

**Cost.** A scheduler may now kill a job that would have left by itself. Either way that window is lost.
