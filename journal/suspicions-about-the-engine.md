# Suspicions about the engine, and what came of them

Each of these was read from the code or seen once, and taken for a wrong answer until it was tried.

## Refuted

**A NaN in a variable that a neuron holds might get through a move of neurons.** The test of such a move had been given a rule whose synapses hold the variable, which looked like stepping round a bug.
The reason was another: a neuron checks its variables in the step in which an event arrives, so the old engine fails before any move. An event that has yet to arrive is checked again when its note is loaded or made.
`an_invalid_value_gets_past_no_move_whoever_holds_it` moves the neurons after each of 100 steps, for seven rules and three kinds of delay. All 2,100 give the fault of the undisturbed run.

**A reader of live weights that a commit overtakes takes the later state with the earlier model.** It does, and that changes nothing. A read uses only the differential equations, whose parameters cannot change,
and the setting of `learning`, which the state has. Assignments are added only to the state of the very step that was asked for. `saved_synapses_read_the_same_under_the_model_of_an_earlier_stage` reads five variables across a change of all that may change.

**Steps beyond 2³¹ had never been tried.** `synapses_learn_the_same_at_any_step_number` loads the state of time 0 just below 2³¹ and near the last step, and gets the same spikes and weights.

**Only AVX-512 had been searched.** No option chooses the vector width, but each random split in the engine's tests draws it among three, and `golden_library.txt` holds for all.

**`aeif_psc_delta_clopath` differs from NEST if its clamp is short.** In both, the clamp ends after the first substep of a step. A spike leaves the solver with tiny substeps, which grow fivefold, and the last of a step is cut to fit.
So for a few steps their lengths depend on the last bits of the upstroke. These are the spikes of 60 neurons in a second at `dt` = 0.1 ms that are not on NEST's step, of about 1,200:

| `t_clamp` in steps | Ranvier | NEST with `I_e` one bit higher | NEST with `I_e` higher by 10⁻¹² of itself |
|--:|--:|--:|--:|
| 1 | 369 | 266 | 250 |
| 2 | 92 | 47 | 81 |
| 3 | 16 | 3 | 19 |
| 5 | 0 | 0 | 2 |
| 20 | 0 | 0 | 0 |

NEST has no one answer there, so no change of the neuron can give it. The manual says so.

## As it should be

**`previous(v)` includes input with a delay of 0.** That input belongs to the time at which the step begins, and `izhikevich`, the `glif` neurons and `(constant over dt)` all need the value that the equations start from. The manual now says so, and names the threshold that it surprises.

**With a delay of 0, a weight that is read lacks the target's spike of the step before.** That spike reaches the synapse half a step after the source's. The manual says so, and `test_rules_by_hand.py` holds all rules to it.

**A lesion of plastic synapses misses older spikes on their way.** Such a spike has passed its synapse, which has learnt from it, and what waits is a weight for a target with no trace of the synapse.

| option | why not |
|---|---|
| Keep the synapse's number with each waiting weight, and scale that by what an assignment does to `w` | What a rule passes on is any function of its variables, so only a factor has a meaning, and setting a weight that is 0 has none. Each event would take 12 bytes for 8, in memory and in each state |
| Take each spike through each synapse at its own delay | A row would be read once for each of its delays, and reads of weights would lag differently in each synapse |
| Drop what waits for a target whose synapses all become 0 | A lesion of some sources would then act otherwise than one of all |

Each would also give other results than NEST, whose spikes keep their weights too, so `ranvier.nest` would need the present way beside it. A projection with one delay and no `latency` has no such spikes.

A run beside NEST 3.10 settled it. One spike at 10 ms went through `stdp_synapse`s with delays of 1, 3, 5 and 8 ms, and all weights were set to 0 at 12, 14, 16 or 19 ms. In both simulators all four targets got the old weight.
So any of these options would turn NEST's answer, which is also the documented one, into another. That is no fix.
