# The weights of time 0 could not be exported

**How it showed.** `run.at(0).export_weights` was refused, although `weights` gave them.

**Found by.** An independent search of the clients.

**Cause.** An earlier time was read from a fork, and none begins at time 0.

**Fix.** The command reads them from the run's header alone, as `weights` does.

**Test.** `test_the_weights_of_time_0_are_exported_without_them`.

**Cost.** None.
