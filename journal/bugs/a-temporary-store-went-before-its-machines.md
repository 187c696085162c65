# A script took 8 s to end after a `reset`

**Seen.** Two of NEST's examples took 9 s where they compute for 1. The wait was in `Controller::close`, at exit.

**Cause.** At exit Python runs the newest finalizer first. After a `reset`, that removed the new temporary store, and the machines waited one store timeout for it.

**Fix.** The finalizer of the machines is made anew with each run, so it is always the newest.
