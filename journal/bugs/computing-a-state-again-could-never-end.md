# Computing a state again could never end

**How it showed.** A fork from a state that was not kept, or an edited stage, started over after each kill. It took more than `--memory`, was refused if the network needed two machines, and waited for a full disk in silence.

**Found by.** The audit of dba2d284, and later searches of memory and of full disks.

**Cause.** `recompute` ran one `Replay` of the whole network with all of the machine's memory, saved only at its end, and dropped the store's reasons for waiting.

**Fix.** It saves a *waypoint* at the end of a checked window: after 2 s, then after 20 times as long as a save takes, and at each multiple of a fixed `--window`. Waypoints belong to a draft that never begins, so the usual collection deletes them.
A later launch goes on from the furthest, and an edited stage then copies the windows before it from the old run.
If the network does not fit the launch's memory, each of up to 256 lots of neurons is computed from the committed spikes of the others, and saved as a waypoint. Machines take the lots in random order, and use each other's.
The lots' spikes are compared with the recorded ones, and their sum with the digest of the last window.
A machine gives up once another has begun the run. An independent search of the cluster had found that an MPI job ended while its slowest node was still computing.

**Test.** `tests/operating/test_computing_again.py`. The random scripts of `tests/package/test_random_scripts.py` fork in lots at a random time.

**Cost.** Up to a twentieth of the time, and room for one or two more states until the run begins. A launch whose `--memory` is too small for the network now takes lots, or is refused.

**Tried in vain.** At first it kept to the launch's memory, but still took all cores. Their buffers then got a fork refused in the memory that its parent had run in. Now it also keeps to the launch's threads.
On paper: an ordinary launch into a scratch store. A run with a script's edits would need a controller, and the ranks of an MPI job cannot be launched twice.

**Left.** Lots need the recorded spikes of every recurrent population, and for an edited stage a commit at its time. One lot, and one window of the old run, must each fit between two kills.
