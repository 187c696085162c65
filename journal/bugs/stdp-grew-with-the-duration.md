# The memory of plastic synapses grew with the duration

**How it showed.** With sources whose rates were lognormal, a run took five times its plan after 40 s, and every commit grew with it.

**Found by.** The audit of e943d4d.

**Cause.** A target kept each of its spikes that lay within 40 time constants after the last spike of any source of its block. If sources fall silent one
after the other, that is every spike. The plan counted 64.

**Fix.** A target now drops the old spikes that none of its own synapses awaits. So it keeps at most 40 time constants of its past for each synapse, however long the run is. Sweeps come at
fixed steps, and a target has its turn once its archive has grown by a twelfth. That depends on the target alone, so what is saved is the same for any plan and after any crash.
The plan counts the awaited spikes from the rates of Poisson, gamma and spike sources and from the run's end, so a run that would outgrow its memory for those is refused before it starts.

| synapses a target | planned before, MiB | taken before | planned now | taken now |
|--:|--:|--:|--:|--:|
| 10 | 61 | 285 | 113 | 80 |
| 100 | 69 | 308 | 252 | 262 |

**Test.** In `crates/engine/tests/engine/plasticity.rs`: `a_target_keeps_no_spikes_for_the_silent_sources_of_others`, `the_spikes_that_are_held_back_for_rare_sources_are_foretold`,
`the_spikes_that_are_held_back_are_the_same_for_any_split_and_any_restart` and `a_weight_waits_for_its_silent_source_and_then_is_what_the_rule_gives`.
In `crates/cli/tests/processes/memory.rs`: `the_plan_counts_the_spikes_that_are_held_back_for_rare_sources`.

**Cost.** No weight and no spike changes. The plan counts 0.375 bytes more for each plastic synapse, and about 200 for each target. A sweep looks at each synapse of a target whose turn it is.
With 1,000 synapses a target and lognormal rates, a run took 11.0 s of processor time, and 11.6 before. With a sweep of all targets twice a second, a larger one took twice as long as before.

**Found later.** Scripts for NEST put parrots between a generator and plastic synapses. Parrots whose only input is one to one now count as what they repeat
(`parrots_are_foretold_to_be_as_silent_as_the_sources_that_they_repeat`). A tester of that fix found that it refused a run whose parrots also had a Poisson drive, and so were not silent at all.
A drive now counts as an input (`parrots_with_a_drive_are_not_foretold_to_be_as_silent_as_their_source`).

**Still open.** Nothing tells the plan how rarely the slowest of other neurons will fire, so for those sources it only allows 64 spikes a target and one for every 64 synapses.
`tests/known_issues/test_memory.py` shows a run that takes more.

**Tried in vain.** A hard bound, with synapses that learnt early from the oldest spikes, was built and undone. It kept the spikes of a run, but 8,241 of 50,000 weights that were read in one model
were no longer NEST's, and a fork with `learning = false` went on with those and fired other spikes. On paper: a second, hidden weight would mend both. But after a stimulus that has ended all synapses
need one, which is 80% more memory for every model, and a new learning rate would still miss the pairings that were made early.
Also on paper: counting the worst case for all neurons. That is every spike of the run, 360 kB for a target at 10 Hz over 1,000 s, beside some 14 kB for its 1,000 synapses. It would refuse ordinary models.
