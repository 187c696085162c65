# One stale handle ended a launch

**How it showed.** A single ESTALE from the look at a store's folder gave "cannot be used as a store: File exists". One from the opening of a list's copy gave "give a Parquet file".

**Found by.** An independent search of the cluster under faults.

**Cause.** The first error was taken for a no. The second became an error of the model.

**Fix.** The first is passed on, so the launch tries again as after any passing error. A list is opened a second time, which is how a client of NFS gets a new handle.

**Test.** `test_a_launch_outlasts_one_stale_handle`.

**Cost.** None.

**What is left.** Any other error while the launch checks a list still ends it, with nothing lost.
