# Synapses as equations

**Decision.** A synapse model has Brian's notation. Each synapse holds all its variables and a *clock*, the step of its last event. It goes through the rows, the batches and the
[search](pairing-in-vectors.md) of the built-in rules, and each kind of event is one compiled program. A modulator's spike is an event of all synapses at once.

**Where it stands.** Dopamine and Clopath networks run 33 and about 50 times as fast as in NEST, where the aim was 10. STDP as equations computes 1.3 to 1.5 times as long as the built-in rule, where the aim is 1.5.
It takes three times the memory and saves four times as much, so a short run as a whole **misses** the aim, at 1.8 to 2.0. So the built-in kernels stay.

Traces [have since moved to their neurons](own-rules.md), and many rules need no clock any more.

## A clock for each synapse

| where the time of the last event is kept | why not, or why |
|---|---|
| In the engine's table of sources, as for the built-in rules | A modulator and a recording need it at a block's own step, and the table is at that of the quickest block. Each way of catching up would need state of its own |
| **With each synapse** | Chosen. It costs 8 bytes. In return, taking a target's events early changes no bit, for any synapses and at any time |

These were weighed on paper. So a weight can be read as Brian reads it, with all events so far. A target forgets its events every 2 s, whatever the rule does with old ones, where the built-in rules rely on a trace's lifetime.
Catching up must not move the clock past the last event, or a save would change the rounding. A weight with a derivative is therefore saved twice: as it is read, and as its last event left it.
While it did not learn, the second was at first what it would have had to be. [An event at the switch](switching-learning.md) has replaced that.

NEST shows a weight as it was last passed on. Its rules here keep what is pending in a variable. That was not enough after a weight had been set, since NEST takes the pending spikes with the new weight. Hence `lazy`.

## Solving between events

The matrix exponential of the neurons' `exact` method is for one fixed step. For any time it would take hundreds of operations an event, and it cannot solve `dw/dt = c*(n - b)`, which is not linear.
So equations are solved one after the other, as sums of exponentials. The last link of a chain uses `exprel`, and may have equal or drawn time constants. Earlier links could not, until they got [a second form](chains-of-equations.md). Circles are refused.

## The modulator

It is a projection without synapses, so routes, lookaheads, in-flight spikes and replay needed two changed lines. Each step in which it fires costs a pass over all synapses.
Merging its spikes with each synapse's postsynaptic ones would save the memory traffic of that pass, but not the arithmetic, and was not built.

NEST's weights depend on its `deliver_interval`. With all spikes on the ends of its time slices we agreed to 10⁻⁹ at the default. In a recurrent network the spikes parted after 68 ms, and with an interval longer than the run
all agreed. We take it that NEST updates the synapses at a slice's end before that slice's spikes have passed them, but did not trace that.

## Clopath's rule: the wrong guess

The first version had an event in each step in which the voltage is above its threshold, as NEST has. We expected 25 events a spike. But the threshold for spikes jumps at each one, so the voltage can stay that high for much of the time.
All traces decay alike, so the target can sum its potentiation times that decay, and a synapse needs only the difference of two sums. That would lose all digits after 36 time constants, so a sum ends after 4, with one event.
`post_update` lets any model do this.

5,000 neurons with 3.2 million plastic synapses, 0.5 s on two threads. These are single runs on a machine with more busy threads than cores.

| | Ranvier, s | NEST 3.10, s |
|---|--:|--:|
| dopamine, with a modulator of 100 spikes a second | 1.7 | 57 |
| Clopath, an event in each step | 116 and 135 | 98 |
| Clopath, summed by the target | 1.9 | |

NEST's neuron for it adds its input after the first substep of its solver. With input at the step's end, 78% of the spikes were on NEST's step, and with `input_within_step` all 1,653. A clamp of only two steps still
differs in some spikes. It ends with a substep whose length seems to depend on rounding.

## Axonal delays

One number for a projection shifts all comparisons alike, and costs nothing. If it differed between the synapses of a row, the slower ones would need spikes of their targets that have not been fired yet,
so each synapse would have to wait in a queue. That is not built, and Brian's delays that differ by synapse cannot be had.

## Any variable in the place of the weight

Records, assignments, queries and the reader each take a variable's name, and are otherwise as they were. A second set of calls would have repeated all their ways to choose synapses.

Brian shows an event-driven variable as its last event left it. A trace then looks like steps, and differs from the weight in its time. We run the program of an empty event on a copy, so a read changes no bit and needs nothing more in the store.
Setting runs that event on the synapses themselves first. A lazy synapse may have events yet to take, so neither is possible, and it shows Brian's value.

## Towards the built-in rule's speed

Two networks of 70,000 neurons for 2 s, on 32 quiet cores with AVX2. The figures are the medians of three runs, in seconds. The spikes of the two forms agree in their statistics only.

| | built in | equations, a column for each value | equations, a record for each synapse |
|---|--:|--:|--:|
| delivery | 1.07, 1.11 | 1.78, 1.80 | 1.64, 1.62 |
| with the neurons | 1.35, 1.44 | 2.08, 2.15 | 1.92, 1.96 |
| the commit | 0.52, 0.52 | 1.84, 1.85 | 2.01, 1.98 |
| launch to exit | 2.31, 2.47 | 4.72, 4.74 | 4.43, 4.53 |

1. **Records.** On the thin rows of a large network they gain 18%, on one thread. Moved value by value they lost 23% on long rows, so four values of four synapses are now transposed at a time.
2. **Smaller batches,** whose records stay in the first cache, gained nothing that we could measure.

Traces that belong to a neuron were not built. They would give the built-in layout, memory and commit. But a trace could then no longer be set for one synapse, or have a drawn time constant, and reading a weight could not take the target's events early.
So they fit only lazy rules, most of which are built in already.

## What is left

- Random numbers in statements, `i` and `j`, and listed parameters. `ranvier.nest` and the report know only `w`.
- `plan` foretold 4.5 s for the first run above, and 3.2 s a biological second for a measured 2.7 with dopamine. It guesses how often a `post_event` holds. A definition that reads its target is checked only for its syntax until a projection uses it.

## A search for wrong answers

By one who did not write it: 40 random rules with a modulator, axonal and drawn delays, and a weight that drifts between events, against a plain event loop in Python.
At first seven differed by up to 5e-6. That loop had stopped a step late: a weight that is read lags by the shortest delay, less the axonal one, plus the step that
input takes into `iaf_psc_exp`. With that lag those seven agreed to 5e-13. All 40 had the same bits on three ranks, in a fork and in a replay.

## The order of events under a `deliver_interval`

A projection with a modulator and a `latency` can have a `deliver_interval`. At each multiple of it, all synapses take the spikes of the target and the modulator up to the present, and run `on_pre` without passing anything on.
A source's spike from within the latency then takes them back in time. They run `on_pre` in silence, `on_post` for the target's spikes from that step to the interval's end, and `on_pre` for the spike itself.
The target's later spikes then come once more. That is NEST's order for `stdp_dopamine_synapse`.
