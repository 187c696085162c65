# A synapse has one invariant

**Decision.** No variable of a synapse is NaN, `w` is finite, and what the synapse passes on lies in its range. Only bounds that the user or the rule has stated ever clip.
The first two are checked before and after each event, after each assignment, and before each commit. `post_update` and `post_event` may not give NaN either.

## The problem

Only `w` was checked, only after events, and against a range. So another variable could become NaN and be committed, and so could a `w` with a derivative. The range also served as a bound for assignments, although its
upper end, 1,000 times the heaviest initial weight, is only a limit that catches a runaway. `scale_weights(2000)` thus gave 30,000 for 60,000 without a word.

## Why the windows cannot decide

A commit looks at a synapse between two events, at a time that depends on the windows. That is harmless only if whatever it finds would still be there at the next event or at the run's end.

| check | between events |
|---|---|
| The sign or the size of `w` | A weight can dip and return. [That check was tried and undone](bugs/a-stray-weight-was-committed.md), and is now gone from the events too. A `w` below 0 is the true solution of its equation, and no target gets it |
| **NaN, and an infinite `w`** | Chosen. They stay until the next event, which looks before any statement can replace them |
| All variables finite | It would refuse `last = -inf`, which is a natural way to say "never" |

Three gaps had to be closed. An infinite slope gives NaN in the very step of an event and infinity later, so a read in that step shows what the event has left. Each of several spikes of a modulator in one step is checked.
And synapses take their targets' events when they are saved for a move, where nobody looks at faults, so a later event could replace the NaN. The first invalid value is therefore put back into what is saved, and the engine that loads it fails.

One case is left, as a known issue: a solution that rises just past 1.8 × 10³⁰⁸ and falls again before the next event. A commit in that time ends the run. An event could only know of it from the greatest value since the last one,
which has no closed form. A limit on the variables would be a threshold, and a commit that did not look would save infinite weights again. We know no model with such numbers that means anything.

## What it costs

Each event's program adds up the sizes of the values that it has computed, into one register that is NaN if any of them is. A value is left out if it only flows on into another through arithmetic. The engine looks at that register, where it used to compare `w` with two bounds.

Instructions for each spike at a synapse, with its share of the targets' events, by cachegrind. They are the difference between replays to 900 and to 300 ms, of 500 sources at 40 Hz onto 256 neurons, with AVX2.
Both builds have the `dev` profile, whose debug assertions swell the totals but not the generated code.

| rule | before | after |
|---|--:|--:|
| additive STDP as equations, with `weights` | 453.5 | 452.6 |
| the same without | 452.2 | 452.3 |
| `stdp_dopamine_synapse` | 689.2 | 692.2 |
| `stdp_nn_symm_synapse` | 1,445.7 | 1,462.9 |

The last pays for the decay of a trace that `on_pre` replaces, which was never computed before. The built-in rules have no new check at events. A commit has one more pass over the synapses that have differential equations.

## The bits

Of 180 random plastic models, with built-in, library and own rules, frozen ones and scaled weights, 173 have the spikes and weights of numerics 8 to the bit. It refused the other seven for their [chains](chains-of-equations.md).
