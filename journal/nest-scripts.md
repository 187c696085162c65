# NEST's scripts run through a front that keeps NEST's picture of the network

`ranvier.nest` holds the nodes, devices and connections as NEST numbers them. At `Simulate` it translates what is new into a model or into edits of a living
`Simulation`. The engine knows nothing of it. With `ranvier.pynn` it shares `_fronts`: segments, spelling and the runner of scripts.

## Decisions

**A `Connect` is a rule or rows.** It stays a rule if the ranks can draw it, and otherwise the front draws it into a table. Each rule names its own random stream, so
`GetConnections` draws it from a model of that rule alone, and later calls do not change it.

**Lists go by population.** One list for the whole network was read once for each pair of populations. The multi-area model at a scale of 0.05 took 321 s for 300 ms,
and now takes 5 s.

**Values of nodes are drawn in Python,** so that reading them changes nothing. They then travel as JSON, which costs about 11 s for four million neurons.

**Generators have delays in NEST, and drives have none here.** The front shifts each by its delay. A change between two `Simulate` therefore waits for that delay too.

**Late additions simulate the past again.** A store's network is fixed, so the front keeps the script's actions and repeats them in a new store. It compares the digests, and refuses if the past has changed.

**A learnt weight is read as NEST has it,** which is as of the last spike that NEST has sent. That differs from the last one that has arrived in 0.5 to 3% of synapses, so a query
of weights takes a `latency`.

**The edges of masks follow NEST's arithmetic.** Ranvier's own masks include a node that is on the edge but for rounding. One of NEST's examples then had 24,789 connections
in the place of 19,676. With NEST's arithmetic it has 19,867. The rest depends on NEST's quadtree.

## How it was checked

| check | result |
|---|---|
| `tests/pynest`: scripts of our own on both simulators | equal spikes, samples and weights, or the same law |
| 58 examples from NEST's wheel, the long ones cut short | 17 are deterministic and equal, and the others agree statistically. The network `coba` is bistable in both, so it must only be active |
| a part of NEST's own tests, which the front was not built for | 1,750 passed and 557 did not, before the last fixes. Most of those need missing models, inner keys of a status, NEST's words or time for an error, or its random numbers |
| the microcircuit of INM-6, at full scale | 0.92, 3.0, 4.38, 5.88, 7.69, 8.65, 1.1 and 7.84 Hz |
| the mesocircuit with 15,923 nodes | 0.05, 1.35, 0.06, 4.65, 0.74, 5.58, 0.46 and 5.70 Hz. NEST has 0.05, 1.39, 0.08, 4.61, 1.02, 5.72, 0.51 and 5.67. One seed each |
| the multi-area model, at full scale for 300 ms | 2.79 Hz, and 2.80 Hz with the native file. The rates of the 254 populations correlate by 0.9999. The largest process has 2.1 GB |

The published packages were started by a few lines of ours. The mesocircuit's needs names that NumPy 2 has dropped, and the theory of the multi-area model needs `siegert_neuron`.
The comparisons also found [a bug of the core](bugs/ranks-took-another-list.md).

## Time

All on a shared host with more busy threads than cores, so only large ratios mean much.

| script | the front | beside |
|---|--:|---|
| microcircuit, 2.5 s on one thread, processor time | 17.6, 15.5 and 17.0 s | `examples/microcircuit.json`: 16.7, 16.3 and 18.1 s |
| multi-area model, 300 ms on 4 threads, processor time | 217 s | the native file: 195 s. By the clock 115 and 93 s. The difference comes before the first step |
| mesocircuit with 15,923 nodes | 13 s | NEST: 36 s |
| `GetConnections`, and single weights in a loop | 0.1 to 0.3 of NEST's time | |
| short `Simulate` in a loop, alone or with `set` and `get` | 0.4 to 0.6 | |
| such a loop that reads spikes or all weights | 1.7 to 2.3 | |
| `Connect` with arrays, or of single pairs | 2 to 3 | before a last round of tuning |
| a loop that reads a multimeter | 7 | Samples are read from the store, so each read is a commit |
| many `ResetKernel` of a tiny network | 17 | Each ends one store and begins another |

## What is left

- The last two rows need samples that reach the script without a commit, and runs without a store.
- Three examples lack no neuron or synapse, and are not among the 58. `sensitivity_to_perturbation` has a weight of -10¹⁶ pA, beyond Ranvier's limit. `cross_check_mip_corrdet` needs a correlation detector.
  `brunel_exp_multisynapse_nest` is slower than on NEST, and is tried only with `WHOLE_EXAMPLES=1`. It failed the usual tolerance, with 1,677 spikes against 2,271, since its 100 recorded neurons differ so much
  by the receptor that each draws for its drive. Both simulators [now get the same draws](checking-changed-tests.md). With 2,400 recorded neurons in a smaller network, four seeds give 22.95 Hz, and 23.0 Hz on NEST.
- A source fires at most once in a step, so a parrot cannot repeat two spikes at once.

## A search for wrong answers

By one who did not write it: 80 random deterministic scripts with four kinds of generator, four of synapse, slices, and changes between calls of `Simulate`.
All gave NEST's spikes, voltages and weights to 1e-5. Random rules and spatial networks were not searched in this way.

## When a rule becomes a list

Beside [the common cases](../docs/from-nest.md#large-networks), the script's process lists these synapses, since the ranks would not draw them as NEST does:

- those whose weight is a formula of distance, if nothing about their pairs is random;
- those of a mask that is wider than its layer, and those of a formula whose delays NEST rounds down at half a step;
- those from parrots of which only some have neurons or plastic synapses as input;
- plastic ones whose formula or distribution of delays could go below `min_delay`, in a rule of up to 4 million synapses, or in any if the script sets `min_delay`;
- those of a spatial rule that repeats the `rng_seed` of an equal one;
- those whose weights the ranks would [distort](../docs/model-format.md#precision), as lognormal ones with a `std` above 3, or static ones that are 10⁸ times lighter than their neighbours.

It also makes the Poisson spikes that go to parrots, with two exceptions. The ranks draw them for parrots that neurons or plastic synapses lead to.
So they do for more than 100 parrots from one `Create`, if the rates begin below 0.1 spikes a step and no `weight_recorder` follows their synapses.
