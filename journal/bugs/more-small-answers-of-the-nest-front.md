# More small answers of the NEST front end

**Found by.** Comparisons with NEST 3.10 during earlier fixes, which listed the first six as known issues. An independent search of the clients found
those of `tau_syn`, the delays and `Ca`. The other two came from setting each key of each model in both simulators.

| how it showed | cause | fix | test in `tests/pynest` |
|---|---|---|---|
| After a `set` of a weight or a late `Connect`, one sample of `I_syn_ex` had the old weight | An `iaf_psc_exp` takes a weight a step after its spike arrives, so the new one is sent after that step's sample | Such samples are read again once the weight is sent | `test_weights.py` |
| The same `rng_seed` gave two equal spatial rules different pairs | The places of their populations key their draws | The second is drawn at the places of the first, and listed. Beyond 200 million synapses `Connect` refuses it | `test_seeds.py` |
| `local_spike_counter` lacked a late `spike_train_injector` | Only relays fire its spikes, and those do not count | An injector's spikes are counted where they are made | `test_generators.py` |
| A `stdp_pl_synapse_hom` could not be set to 1,000 times its initial weight | The ranks need a bound, which NEST lacks | The run is computed again with a higher one. A higher default would have changed the bits of every such network | `test_weights.py` |
| Wide lognormal weights were refused at `Simulate` | `Connect` did not ask whether the ranks can draw them | It asks, also for formulas, and lists the rule otherwise | `test_weights.py` |
| `CreateMask("grid")` was refused | A grid mask has no size without a layer | It stays a dictionary until `Connect` | `test_space.py` |
| `asc_init` gave a `glif` neuron currents that NEST's lacks, and ended the run if set later | NEST reads it only for its prototype, before any script can set it | The ranks get zeros | `test_defaults.py` |
| A spike that reached an `iaf_psc_alpha` as `Simulate` ended was scaled by a `tau_syn` that was set afterwards | The ranks take it in during the next step | The slope of the current is read before such a `set`, and put back where that changes it | `test_timing.py` |
| In a large rule, 40 of 2,720 delays by distance differed by a step | The ranks round all halves up, and NEST as its arithmetic falls | A rule that is drawn to find `min_delay` is compared, and listed if any delay differs | `test_space.py` |
| `Ca` was always 0 | It was held as a constant | Reading it after `Simulate` is refused | `test_refusals.py` |
| A weight beyond `Wmax` or a negative rate of learning, set between runs, ended the simulation | Only the ranks checked it | The `set` refuses it | `test_refusals.py` |

**Cost.** The listed rules take up to 150 bytes a synapse. `Connect` of a spatial rule with a formula as its weight takes 0.7 s more for 200,000 free
positions.
