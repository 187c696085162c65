# An input is an edit of the model, and no part of the state

**Decision.** What a script sets between two steps is written into the model. An engine takes the change in place, and must give the bits of one that is built from the edited model and the saved state.
The whole check of that model defines what an edit means. The `Editor` takes a short cut only where it can tell what that check would give.

**The problem.** Each change was a launch: a check of the whole model, a build and a load. That took 40 ms for 100 neurons, and 5 s for a list of 15 million synapses.

**Options.** The first two were reasoned about, and only the last was built.

1. *Edits as state:* a column for each parameter that was set, saved with the neurons. A resume needs no old inputs. But a fork takes its parameters from the model that it is given,
   and a saved column would overrule that in silence. `run.model` would not show them either.
2. *Parameters as timed assignments.* That also gives the redraw, since the step keys it. But the script's model and the store's would then spell the same values in two ways,
   and a loop's model would grow with each turn.
3. *Edits of the model itself.* A part of a drawn parameter needed a new spelling, `all` with `except`, and a redraw the key `draw`. Assignments to variables and to plastic weights,
   and fired spikes, are dropped from the model once a saved state holds their effect.

**Equations.** Parameters that all neurons share are folded into the programs, which can change last bits. So an edit compiles again exactly when the whole check would fold other constants.
To mark edited parameters as differing by neuron would have saved that, but two models without differences could then have given different bits.

**Weights of lists** first followed from the list and all of its assignments so far. [They are state now](weights-of-lists-are-state.md).

**What it costs.** `cargo run --example edits`, in the profile of the tests, on 4 threads of a shared AMD EPYC. Medians, with the check, of an edit of 100 neurons unless it says otherwise:

| neurons in each population | 10,000 | 1,000,000 |
|---|--:|--:|
| set a variable, a parameter or a rate | 9 to 40 µs | 47 to 77 µs |
| get one | 1 to 32 µs | 11 to 67 µs |
| add a pulse, or 100 spikes | 9 µs | 43 to 92 µs |
| set a parameter of all `iaf_psc_exp` neurons | 4 µs | 80 µs |
| the same for `aeif_cond_exp`, which compiles | 0.3 ms | 0.6 ms |
| the first part of a parameter, which makes a list of it | 1 ms | 50 ms |
| silence 100 sources of a list of 15 million, and the first time, which reads it | | 127 ms, and 0.9 s |
| begin another trial with that list, and a build | | 28 ms, and 1.1 to 1.6 s |

With a million neurons the step between two edits empties the caches. Whole populations first took 0.6 to 1.2 ms there, for threads that had nothing to do and a list of all neurons.

**How it is tested.** Random models with lists and plastic synapses get random edits in six stages, on random splits, threads and synapse modes. The reference is built anew for each stage from the
edited model's whole check, and is never read. Spikes, samples, states and answers must be equal. Of 8,000 edits in one run, 91% were taken in place, 5% needed a restart, and the rest were refused.

**What needs a restart.** A `refractory_source`, whose past is kept with the log. A rate with a `start` or a `stop`. Numbers with units onto equations. The first `V_min` of a part.
A listed weight that passes the bound, or gets the other sign. A restart keeps stored rows, lists and the tables of plastic synapses, unless their projection has changed.

**How well the tests see.** Of 23 faults that were put into the edits and restarts by hand, the tests of editing at first found 15. None changed a model's weights
for a living engine, so six ways to keep stale rows or tables passed, and so did stale initial values at step 0. Those have tests now. One fault is left: forgetting the past two steps
too soon, which would show only if a block were split within those steps.
