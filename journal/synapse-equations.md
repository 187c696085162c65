# Synapses as equations

**Decision.** A synapse model has Brian's notation. Each synapse holds all its variables and a *clock*, the step of its last event. It goes through the rows, the batches and the
[search](pairing-in-vectors.md) of the built-in rules, and each kind of event is one compiled program. A modulator's spike is an event of all synapses at once.

**Where it stands.** Dopamine and Clopath networks run 33 and about 50 times as fast as in NEST, where the aim was 10. STDP as equations takes 1.7 to 1.9 times as long as the built-in rule, which **misses** the aim of 1.5,
and three times the memory. So the built-in kernels stay.

## A clock for each synapse

| where the time of the last event is kept | why not, or why |
|---|---|
| In the engine's table of sources, as for the built-in rules | A modulator and a recording need it at a block's own step, and the table is at that of the quickest block. Each way of catching up would need state of its own |
| **With each synapse** | Chosen. It costs 8 bytes. In return, taking a target's events early changes no bit, for any synapses and at any time |

These were weighed on paper. So a weight can be read as Brian reads it, with all events so far. A target forgets its events every 2 s, whatever the rule does with old ones, where the built-in rules rely on a trace's lifetime.
Catching up must not move the clock past the last event, or a save would change the rounding. A weight with a derivative is therefore saved twice: as it is read, and as its last event left it.
While it does not learn, the second is what it would have had to be, so that a later run which learns again does not drift from before its start.

NEST shows a weight as it was last passed on. Its rules here keep what is pending in a variable. That was not enough after a weight had been set, since NEST takes the pending spikes with the new weight. Hence `lazy`.

## Solving between events

The matrix exponential of the neurons' `exact` method is for one fixed step. For any time it would take hundreds of operations an event, and it cannot solve `dw/dt = c*(n - b)`, which is not linear.
So equations are solved one after the other, as sums of exponentials. The last link of a chain uses `exprel`, and may have equal or drawn time constants. Earlier links may not. Circles are refused.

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

## What is left

- **Traces that belong to a neuron.** Most of STDP's extra time is copying, gathering and scattering four values in place of one. A variable that only `on_pre` changes, and that reads nothing of the target, could be kept for each source, and
  likewise for the target. With the clock gone too, that is the built-in layout.
- Random numbers in statements, `i` and `j`, listed parameters, and reading or setting other variables than `w`.
- `plan` guesses how often a `post_event` holds. A definition that reads its target is checked only for its syntax until a projection uses it.

## A search for wrong answers

By one who did not write it: 40 random rules with a modulator, axonal and drawn delays, and a weight that drifts between events, against a plain event loop in Python.
At first seven differed by up to 5e-6. That loop had stopped a step late: a weight that is read lags by the shortest delay, less the axonal one, plus the step that
input takes into `iaf_psc_exp`. With that lag those seven agreed to 5e-13. All 40 had the same bits on three ranks, in a fork and in a replay.
