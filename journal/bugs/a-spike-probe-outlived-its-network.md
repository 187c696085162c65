# A rank crashed when its next network recorded less

**Found by.** An independent test of `ranvier.nest`, whose random scripts met it four times. No release has it.

**How it showed.** A script recorded weights at spikes, called `ResetKernel`, and ran the same network with fewer records. A rank ended with an index out of bounds.

**Cause.** A restart takes all samples, makes room for those of the new network, and then builds, which takes samples once more from the old blocks. Every probe was passed over if it had none, but for the newest kind, which had a loop of its own.

**Fix.** One loop takes the samples of both kinds.

**Test.** `an_engine_that_has_recorded_weights_at_spikes_goes_on_to_a_network_that_records_less`.
