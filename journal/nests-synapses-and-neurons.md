# NEST's synapses and neurons, key by key

The keys of all offered models were held against NEST 3.10, except those of calcium and of `ignore_and_spike`, which are refused. `tests/pynest/test_each_key.py` keeps a short form of that.

## What was read

| | in NEST's source |
|---|---|
| the ten synapse models that learn, and the three `tsodyks` ones | `send`, and `set_status` of the synapse and of what its model shares |
| `bernoulli_synapse` | `set_status` |
| `stdp_dopamine_synapse`, `volume_transmitter` | also how the transmitter triggers updates |
| `ConnectorModel`, `ArchivingNode` | defaults, copies, the default delay, and the postsynaptic traces |
| the 25 neuron models | how parameters and state are set. For seven also `pre_run_hook`. Their `update` was compared by its results, and not read |

## What was run in both

- Each number of each synapse model at another value, at 0 and below 0, and weights outside their bounds. Each was given in seven ways: `SetDefaults` before
  `Connect`, after it and between runs, `CopyModel`, the `syn_spec`, and `set` before and between runs. Of the `_hpc` and `_lbl` names only the defaults were compared.
- Each number, flag and list of each neuron model by `SetDefaults`, `Create` and a `set` between runs, with the recordables. The defaults also ran at 0.02 and 0.25 ms.
  The `gif` models were made deterministic, so `Delta_V` was not varied.
- The keys of neurons that synapses use, with those synapses, before a run and between two.
- 11 deterministic sources, each synapse model and 10 targets, in all pairings that NEST takes.

## What differed

`asc_init` and the late refusals [are mended](bugs/more-small-answers-of-the-nest-front.md). `Connect` now refuses negative rates of learning, and plastic synapses onto an NMDA receptor.
A late `theta_minus` or `delay_u_bars` under Clopath's rule, or a list of another length, ended the simulation. The `set` now refuses them.
These stay, and the manual lists them:

- NEST keeps the jump of an `iaf_bw_2001`'s NMDA variable in the field for a spike's offset, so its recorders show times up to 0.65 ms too early. Copying that would falsify the times.
- NEST's transmitter updates its synapses to the end of a slice before the spikes of that slice are delivered. Each of those then takes its synapse back in time.
  With the default `deliver_interval`, weights that began at 1 differed by up to 0.12 after 52 ms, which includes the lag of a reading. The ranks take each event in order. [A later fix](bugs/dopamine-weights-were-not-nests.md) adds what that changes for good.
- NEST takes a weight outside its bounds, and clips it at a later spike. That is refused at the first `Simulate` and not by `Connect`, since a script may still set the weight or the bound.

Afterwards 712 fresh random scripts of the wider kind gave NEST's answer. Another 144, half of them with noise, were cut short, resumed on two ranks and run once more, all to the same bits.
