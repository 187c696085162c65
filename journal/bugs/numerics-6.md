# What numerics version 6 changed

**How it showed.** Several wrong answers could only be fixed by giving other bits.

**Found by.** The finders of the bugs that it names.

**Cause.** They are the entries of this folder that name the version: Gaussian noise, gamma sources, refractory sources after a change, wide lognormal weights, three parts of the equations language, and
`refractory_input`.

**Fix.** Only those models change. The digests of `adex`, `brunel`, `bursts`, `coba`, `cobahh`, `song`, `vogels`, `wang` and `wave` over 200 ms are
those of version 5. So are those of `dense`, `sparse`, `hpc-benchmark`, `halvard-small` and `microcircuit` at a tenth of their size, and that of
`sheet` at a fiftieth over 100 ms. Of the pinned digests only that of the specimen's saved state is another, for its `refractory_input`; the library's
models and the wiring are the same. The networks of the validation use none of what changed, so its tables stand. Since no synapse is drawn otherwise, but for those weights,
a run of version 5 still lists its synapses and its learnt weights (`SAME_WIRING`), even if its model would now be refused.

**Test.** `the_synapses_of_a_run_with_other_numerics_are_not_made_up` and `a_run_can_be_read_although_its_model_would_now_be_refused` in
`crates/cli/tests/processes/refusals.rs`.

**Cost.** A run of version 5 cannot be resumed, extended, forked or repaired by this release, whether its model is affected or not.
