# The device for Brian works out where to cut a step, and unfolds the synapses that the engine cannot express

**Decision.** The [device](brian-device.md) lists what each piece of Brian's code reads and writes, and when within the engine's step it would do so. A solver then gives each piece a step of the engine.
Synapses that no synapse model can express become a population with a neuron for each synapse.

**The problem.** 25 of 65 examples were refused, 21 of them for `(summed)`, clock-driven synapses, linked variables or a variable of the source. The engine now has those, each at a fixed moment of its step.
Brian has no fixed moments: `when`, `order` and even the objects' names decide whether a synapse sees its neuron before or after the update. The device had one rule for each case that needed a second step, and each new feature would have multiplied those.

## Where to cut

| option | outcome |
|---|---|
| A step of the engine for each piece of code that crosses between neurons and synapses | Always right, but a network with gap junctions would take two steps and one with NMDA and STDP three. Not built |
| **Bounds on the differences of the phases, solved for the shortest stride** | The common cases take one step. It replaced the rules for learning from the target, for monitors of synapses and for pauses, and two checks of the order |

Only pieces that share an array are ordered. So a reset moves before the delivery unless a spike changes the same variable, and a gap junction then needs no second step.

| network | steps of the engine for each of Brian's |
|---|--:|
| gap junctions beside chemical synapses | 1 |
| NMDA with a state in each synapse, and a static AMPA part | 1 |
| a weight times a variable of the source | 1 |
| synapses with a sum that also pass on what they learn | 2, and 3 with `on_post` |

Two things keep NMDA at 1. A pathway is parted by what its statements need, so `g += w` goes to a static projection. And what is left takes a wholly axonal delay, by which a spike changes the synapse before the next sum.
A schedule that delivers before the thresholds, as NEST does, took 20 more lines: firing moves one stride later.

## Unfolding

Synapses onto synapses, a sum onto the source, a delayed `on_post` and several more would each have needed a feature of the engine. A synapse that is a neuron needs only spikes and a sum of a source's variable,
which is also how a linked variable is made. The price is a neuron's time for each synapse in each step, so a synapse model is used wherever it can be, and Brian's log names the others.
We had first planned to copy the source's variable into each synapse in each step, for spikes that read it late. That costs as much, and would have covered one case.

## Wrong answers that a search found

About 150 small scripts were compared with Brian, each written to hit one corner. The random scripts had passed, since none of them does these things.

| script | what happened | now |
|---|---|---|
| weights of 10⁻¹² and 10³ onto one variable | The light one was 9% off, and a single spike of 0.1 missed a threshold of 0.1, since all shared one quantum | Up to four magnitudes get a receptor each and are exact. Others are grouped by size |
| a weight that learns from 0 in steps of 10⁻¹² | What it passed on was 4% off, since its bound was guessed from its unit | The bound follows from trying the statements |
| `store` in a `network_operation` | lost the spikes on their way | has them |
| `record_single_timestep` in one | lost samples | has them |
| `restore`, `connect` or new delays in one; a subclass with its own `run` | differed in silence | refused |
| `x_pre += 1; x_post *= 2` within one group | ran the two in the wrong order | refused |
| a generator that is switched off just after a spike | Brian repeats the spike in every step | refused |
| `v_post += v_pre`, both `(unless refractory)` | Brian tests the source's refractoriness | refused |

Two differences are left, in which Brian 2.9 is wrong. A `StateMonitor` of `i` on a subgroup records other numbers there. And its NumPy target gives `w = a; a += 1` in a synapse the new value of `a`.

## Pauses

Milliseconds a step for 1,000 neurons with an operation in each step, on 2 cores of a host with a load of about 100. One run each.

| the operation | Brian with NumPy | before | after |
|---|--:|--:|--:|
| only looks at the time | 0.11 | 0.72 | 0.12 |
| reads an array | 0.15 | 1.5 | 1.2 |
| reads one and sets another | 0.42 | 3.0 | 2.3 |

The first row gains because the engine now takes its steps only when the script needs something of it. The second gains only from asking for the signal handlers by `PyOS_getsig`, and not by reading `/proc` in each call.
The third also spares reading back an array that only the script changes. Of what is left, a profile gives 0.9 ms to the round trip of `advance`, and 0.4 ms to the checks of `Simulation.set`.

A monitor of synapses used to pause the run whenever any of them had under ten samples. One published model has 26, with periods from one step to a second, and the engine would else have recorded all their synapses in each step.
Now a monitor that does not fit the engine's one interval is polled, which needs no cut.

## From launch to result

Brunel and Wang's example has 800,000 clock-driven NMDA synapses. Cut to 0.4 s, and with its weights set by strings so that the C++ mode takes it, it ran on 4 cores of a busy Intel Xeon, twice each.
It took 8.4 and 8.7 s, against 35 and 34 s in Brian's C++ mode and 33 s with OpenMP. The engine's part of that is 2.3 s, or 2 ns of a core for a synapse and a step.

In a model with 40 `Synapses` objects, translating took 6 s a run under a profiler. Three quarters of that was checking, since each `connect` compiled all synapse models so far. It now compiles only its own.

## What stands in the way

- **An operation that is rarely called still doubles the neurons' time,** since the stride is the same throughout a run. The engine's delays count in its own steps, so idle steps cannot be added only at the pauses.
- **A static pathway cannot follow an unfolded one that it conflicts with,** and is refused. Unfolding it too would mend that where it only adds.
