# Several ranks named another invalid neuron

**How it showed.** A model with several neurons that became NaN within a millisecond failed with another neuron and time from launch to launch, on four ranks. One rank always named the first.

**Found by.** An independent search of the engine.

**Cause.** The first rank to report ended the run.

**Fix.** That rank now only goes on forwarding spikes. The leader's schedule names its step, and the others go just that far, which the spikes that were sent before it allow. Each then tells of a fault of its own, or of none.
The leader names the least by step and neuron. If a machine is lost or stopped meanwhile, or 25 s pass, the run ends with the least that is known.

**Rejected.** A new epoch that ends just before the fault would compute the whole window again, perhaps several times.

**Test.** `the_first_invalid_neuron_is_named_on_any_ranks_and_machines`.

**Cost.** A run that fails ends two heartbeats later.
