# What a saved state depends on

**Decision.** The names of a state's columns follow from what is fixed for a run and its forks. A load that leaves a column over fails. States of numerics 9 are regrouped when they are loaded.

**The problem.** Projections that need the same of their targets share an input, which saves those targets' events, their recent values and the weights in flight once. "The same" meant equal compiled routines, and
[a switch of learning changed those](bugs/a-switch-of-learning-regrouped-the-state.md). Of 180 random rules with a `post_update` and one random change, 4 failed.

## Which projections share

| option | verdict |
|---|---|
| None that have a `post_update` | Each projection would compute it for each target in each step, and keep its own rings. A network with several `clopath_synapse` projections would get slower |
| Compile those statements in a graph of their own | That removes the order of the slots, but a target's parameter of 0 still folds terms away |
| The texts, with the values of fixed parameters | Chosen. Spaces, comments and the names of parameters do not count |

The other things that are shared were read for the same mistake. The tables of sources go by time constants and delays, and the slots of payloads by parameters that cannot change. The tables of a target's notes do go by compiled routines,
but each projection saves its own copy. One of those [depended on a neighbour](bugs/a-lazy-rule-took-its-neighbours-events.md). A pass saves nothing but its synapses' variables, a spike probe nothing at all, and the values in flight of coupled neurons are named after their variables.

## Columns that are left over

A second list of what each part loads would drift from the code. So after a load, a block saves no neurons at all, which gives the names of its columns, and the state may have no others.
That costs a look at the weights in flight for each piece, beside the search in all rows that a piece costs anyway. Two old names are translated, and the sources' tables are checked against the network.

## Old states

A state of numerics 9 does not say which projections were in an input, only which came first.

- **Keep the old groups in a fork,** as its header keeps the projections that did not learn. That needs the parent's model, the old compiler's order of slots, and a field that forks of forks inherit. And an old run that is computed again would still regroup at its changes.
- **Translate the columns.** Chosen, since it is one function at the one place where foreign states come in. The inputs in question got another prefix, so that no new state is ever taken for an old one.

Alike inputs have seen the same, so their events are united, each projection's notes are padded to match, and the weights in flight go to the queue with the longest wait.
The hard part was the rings. A packed list is padded with zero bytes, which are valid values, so its length is uncertain by up to 7 steps, and a wrong length turns the ring. The length follows from the input's projections, which are not known.
So each possible length is tried, and the rings of the alike inputs must agree. Where that leaves two answers, the load fails and does not guess. We know no model in which it does.

A run of numerics 9 that lost spikes at a switch is forked from the state that it has. Computing it again across that switch gives other spikes than its log, and is refused.

**Test.** `shared_inputs.tar.gz` has stores of numerics 9 in which two inputs join, with rings that differ by 3 steps, and in which one input falls into three. Each is forked as it is, with all learning and with none, and must give the bits of a run of this release.

**Cost.** 340 lines, which only old states reach.
