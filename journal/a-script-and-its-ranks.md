# A script's changes reach its ranks as edits, or as a whole model

**Today.** `Population.set`, `stimulate` and their kin change the `Model`, as they always did. If the model has a living `Simulation`, the same change also goes to its ranks as an `Edit`.
A change that has no edit marks the ranks as out of date, and they get the whole model when they are next needed. So there is one way to say each thing, inside a loop and outside.

## What belongs to the model

Parameters and stimuli do, since scripts have relied on a new run taking them. Variables, fired spikes and the weights of single synapses belong to the run. If `fire` wrote into the
model's trains, the next trial would replay the last one's input, and a lesion of one trial would stay for all. `_feed.py` keeps those edits until they have acted, because a whole model replaces the edits of its step.

## Who checks

A living simulation checks an edit against its network, and Python then skips its own check. In Python's processor time, on a busy host:

| a call | µs |
|---|--:|
| `set` of ten neurons, checked by the simulation | 50 |
| the same, checked in a small model of its own, for `iaf_psc_exp` | 120 |
| `get` of ten neurons | 15 |
| `advance` | 60 |
| `fire` | 70 |

For a model of equations Python's own check parses them again, which takes about 0.5 ms.

## Trials

`reset` is a call of its own. Handing the processes from an old `Simulation` to a new one of the same model would need no new word, but would work only while the old object
happens to be alive, so a `with` block or a function would make a script many times slower without a sign.

## PyNN

Its objects are translated into a whole model after each change, so at first only plain runs gained. `pynn/edits.py` compares two translations, and gives the simulation only
the parameters and stimuli that differ. In ms for a `run(10)` of 1,100 cells, on a busy host:

| before each run | 7a0b10e0 | whole models | edits |
|---|--:|--:|--:|
| nothing | 129 | 1.1 | 0.5 |
| `set` of a parameter | 91 | 90 | 3.5 |
| `set` of a source's rate | 88 | 92 | 3.1 |

The rate gained only once a source that is always on lost its `start` and `stop`. What is left is the translation. `initialize`, new weights and reading data still cost a commit.

## Recording

A change of what is recorded takes the whole model, since it can change the plan's lookaheads. It is rare in a loop, where `get` serves.
