# A repair made a run that was loading its state wait for ever

**How it showed.** `verify --repair` mended the spikes of the last window while a launch built its synapses. The launch then said for ever that its state had been replaced by a later one.

**Found by.** A tester of the protocol.

**Cause.** A repair of the last window replaces its state too, and collects the old one. A machine kept the reader that it had made when its epoch began, and took the error for one that a later epoch would end. None came.

**Fix.** A machine that meets such a repair while it loads says so in its heartbeat, and the leader begins a new epoch.

**Test.** `a_run_goes_on_if_a_repair_replaces_the_state_that_a_machine_is_loading`.

**Cost.** One field in the heartbeat, and in that case one more build.

**Tried in vain.** On paper: going on in the new state. It is cut into other parts, so the ranks would have been given some neurons and their spikes twice.
