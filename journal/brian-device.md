# Brian's own statements run in the engine, with its step cut before the synapses

**Decision.** `ranvier.brian2` is a device for Brian 2. Brian checks the units and turns the differential equations into statements, as it does for its own targets.
The device puts those statements, in SI units, into the `update` of a neuron model that has no differential equations. Between runs all state is in Brian's arrays, and each `run` is a simulation of its own.

**The problem.** Twelve of 32 published models that we read are written for Brian, and each needed a rewrite by hand. A first translator of 120 lines gave the equations to our own solvers. It had Brian's spikes
only if no delay was 0, which is Brian's default, and one step in the place of 0 had changed a model's weights by 30%.

## A delay of 0 needs nothing of the engine

Brian solves, tests the threshold, delivers, and resets. The engine solves, takes input, tests and resets, and a spike arrives a step later at the earliest.

| option | outcome |
|---|---|
| Our solvers, with the engine's delay of 0 | Not exact. That input acts after the reset, and in Brian before it, so `v += w` onto a neuron that has just fired survives. Each of Brian's methods would need a twin, too |
| **Cut Brian's step before the delivery.** One step of the engine delivers and resets for step n, and solves and tests for n + 1 | A delay of d steps is one of d + 1. Any method, `when` and clock is then only an order of statements and a condition on the step's number |

We had expected to need a change of the engine, and planned to refuse a delay of 0 until then.

**Learning.** A source's spike takes an axonal delay of d steps, and the last step is dendritic. So a target's spike reaches the synapse together with the source's spikes of Brian's *next* step, and the engine takes it first.
That is Brian's order. Only its time is a step late, which the statements undo. If all d + 1 steps were axonal, a pair in one step would have the wrong order.

**The price** is that the engine's state is never Brian's between two steps. A run ends with a step that only delivers and resets. For a `network_operation`, each part of Brian's step gets a step of the engine,
which makes two or three. We reasoned about two other ways. Brian could finish the last step in the script, but that needs every synapse listed. The engine could run a step ahead, but it cannot take back a spike.

## One simulation for each run

A script may change anything between runs: constants, equations' flags, synapses, `dt`, and by `restore` the time. Edits of a living simulation cover only a part of that, and a new model covers all.
Spikes on their way are fired again in some steps before the run, in which nothing else happens. A short run of 1,000 neurons costs about 0.1 s, as in Brian's NumPy mode.

A `network_operation` gets an array from the engine when it asks the device for it. Published scripts also keep NumPy views from before the run, so an array with more references than the device's own is exchanged at each pause.
Twice that rule found references of our own. One made a pause compare 2.6 million weights, for 11 ms.

## What each change gained by itself

On a shared AMD EPYC, in wall seconds of the whole script unless it says otherwise.

| change | script | before | after |
|---|---|--:|--:|
| `advance` in the place of `run`, on one machine. Each stage of a `run` parsed the JSON of all values that had been given to synapses | Vogels 2011, 2 s, with a report, 1 core | 29.9 | 10.6 |
| The engine records a `StateMonitor` of synapses, where the run had paused in each step | Stimberg 2018, 400 steps, on an overloaded host | 283 | under 14 |
| Each trace has the clock of its own side, and so is kept once for a neuron | 6.4 million STDP synapses, 2 s, 1 core | 5.6, and 192 MB of state | 3.9, and 67 MB |
| the same | Vogels 2011, 1 s | 2.0 | 2.1 |
| A `TimedArray` joins the model last, and is checked once and not 11 times | a sparse decision network, translation only | 2.2, with a profiler | 0.6 |

## From launch to result

Brian's own examples, whole and with their plots, on 4 cores of an idle AMD EPYC. Wall seconds, as the range of three rounds in which the modes took turns: `make bench-brian-scripts ARGS='--cores 4'`.

[The docs](../docs/from-brian.md#how-fast-it-is) have the table. Ranvier was 1.8 to 3.8 times as fast as the better of the C++ modes in the same round, and took 0.2 to 1.2 times as long as the default mode with its cache.

Those rounds also had Stimberg's `example_1_COBA`, which records a variable of synapses in each step. It took 32 to 44 s, against 5 to 7 s in the default mode, since the engine then compiled four programs for each sample. With that mended it took 3.9 s on 2 cores of another machine, without the imports.

About 2 s of each is importing Brian and plotting, and for CUBA another 2 s is SymPy solving its equations. No device can save those, so the aim of half the time of the C++ mode is near the limit for small scripts.

A network of 200,000 neurons and 2 billion synapses, with strings for its weights and delays, ran twice for 50 ms in 12 s on 4 shared cores. The script's process took 314 MB.

## Published models

| model | outcome |
|---|---|
| philshiu/Drosophila_brain_model, 127,000 neurons and 15 million synapses | runs, a trial of 1 s in 7 s on 4 cores |
| KaliLab/ca3net | its learning and its network run. We gave them spike trains of our own, and shorter times |
| wimmerlab/flexcat-spiking | both networks run. The one with a `network_operation` was shortened to 1 s, and took 14 s, against 11 s in Brian's NumPy mode |
| mariasacha/paper_pipeline_hub | its network of 10,000 neurons runs, with a `(summed)` variable. Its two rates over 1 s were 2.3 and 6.2 Hz, and in Brian's C++ mode, with other synapses and input, 2.2 and 5.9 |
| k47h4/interneuron_circuits_plasticity | runs, with a linked variable, gap junctions, 20 learning projections and 26 monitors of them. We cut each of its six runs to 1.4 s, and mended two kinds of expressions that Brian 2.9 refuses. On one core of a busy host that took 125 s, and 567 s with Brian's NumPy. The pyramidal cells fired at 10.6 and 10.7 Hz |

## What stands in the way

- **Synapses that have learnt** are listed in the next run, and each then keeps its own traces.
- **A static weight that an operation changes** begins a new simulation each time.
- [The later entry](brian-phases.md) has what limits a `network_operation`.
