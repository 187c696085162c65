# PyNN read learnt weights only if the network fitted the script's machine

**How it showed.** A script whose network ran on several machines could not read two of its weights.

**Found by.** An independent check of the fixes of the front ends. The last release read them, without the spikes on their way.

**Cause.** Those spikes were taken through their synapses by a fork on the script's machine.

**Fix.** If that fork fails, the simulation itself is turned to one. It then goes back to its store, and is given the script's earlier calls as if that were run again.

**What else was tried.** Going on in a new fork after each read was rejected, since it leaves a store for each.

**Test.** `test_learnt_weights_are_read_without_room_for_a_copy` in `tests/pynn/test_transit.py`.

**Cost.** Without room, each projection that is read costs two loads of the state and a pass over the script's earlier edits. `ranvier.nest` still needs the copy between two multiples of `min_delay`, and says so.
