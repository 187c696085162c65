# A value for each synapse is a column of its list

**Decision.** A further column of a connection list sets the parameter or the variable of its name. The engine puts it where a drawn parameter goes, into the synapse's record.
A built-in rule whose synapses differ in a parameter runs as equations. `ranvier.nest` makes one list of more than 16 sets of parameters.

**The problem.** Parameters could be drawn, but not given. `ranvier.nest` made a projection of each set of values, and each projection is a file, a check and a factor that travels with every spike.
With an array of `u` for `tsodyks2_synapse`, on two threads of a busy Xeon, in seconds for `Connect` and 100 ms:

| synapses | before | now | NEST 3.10 |
|--:|--:|--:|--:|
| 100 | 3.8 | | |
| 900 | 8.8 | 0.11 | |
| 1,900 | refused | | |
| 1,000,000 | refused | 2.4 | 0.8 |

## Where the values lie

| option | outcome |
|---|---|
| An array in the model's tree | A model is copied and parsed some twenty times in a launch. See [quick lists](quick-lists.md) for what a million numbers cost there |
| An assignment at time 0 | It works only for variables, has the same cost, and gives each rank all values |
| **A column of the list** | Chosen. Stores copy, check and repair it already, and a rank reads only its own rows |

So a random rule takes no array. Its synapses depend on the seed, which a model does not know.

## Which synapse has which value

A list means the same in any order of its rows, and the state of synapses is saved by source, delay and initial weight. Synapses that agreed in those used to be alike in every respect. With columns they are not.

Ordering them by their values gives the same bits on any layout. But a later stage with other values could then exchange the states of two synapses in silence, and a script would read them in an order that is hard to foresee.
So Python writes one more column, `repeat`, which numbers the synapses of a pair in the script's order. It is nearly all zeros, and takes no room. The values may change between stages only if both lists have it.

A requirement that reads a column is checked by the ranks, synapse by synapse. The model knows only each column's extremes, and `U > A` may hold for every synapse although the two ranges overlap.

## The built-in rules

Their kernels take each parameter as one number, and all synapses of a source share its trace. Columns for the rates would have doubled the kernels, and could not have served `tau_plus` or `Kplus`.
So each rule has a twin in `crates/model/synapse-models/built-in`. The check runs as for the built-in rule, and then exchanges the rule. A distribution, which used to be refused, works in the same way.

- A spike of the target in the source's own step is no pair. The library's rules tell that by `last_post = t`, which keeps two variables in each synapse if delays differ. A second trace that decays a thousand times in a step does the same, and stays with the target.
- A lazy synapse catches up after 2 s of silence, and its weight would show that. So `gained` holds the potentiation until the source fires, for 8 bytes a synapse.

The test holds each rule, under five timings, to five projections of the built-in one. The spikes are the same, and the weights agree to 10⁻¹⁰.

## Short-term plasticity in `ranvier.nest`

The engine's own short-term synapses cannot be read, nor set if their parameters differ. Scripts with up to 2,000 sets could set their weights, and must still be able to. So the front gives listed ones as equations.
The same equations let a script read `x`, `y` and `u` after `Simulate`: the front starts again from time 0 with them, and is refused if the past then has other spikes.

## Two more refusals that were lifted

- **Learning onto a source of spikes.** The synapses follow its spikes as any target's, and pass nothing on. Static ones are still refused, since they could only be a mistake.
- **Random numbers in `on_pre`.** They have the keys of the passes, with the step of the spike and, in a burst, its place there. A variable whose statements draw stays with its synapse.

## What is still refused

- Two additions to the target in one `on_pre`. A batch has one column of results and one queue. A receptor can add one weight to several variables, which serves where they are in proportion.
- Random numbers in `on_post` and `on_modulator`. A synapse takes its target's events late and in rounds, and no round knows how many events of the same step came before.
- A `p_transmit` for each synapse, which `weight = w*int(rand() < p)` now gives, and bounds that differ between the synapses of a rule that is written as equations.
