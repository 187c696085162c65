# In a loop of Brian trials, unnamed pathways added in another order than in Brian

**How it showed.** Three trials each make three unnamed `Synapses` that bring 0.3, 0.2 and 0.1, with `v > 0.6`. Brian's target fires 1, 0 and 1 times, and the device's fired in each.

**Found by.** An independent test of the Brian device.

**Cause.** Brian sorts pathways by their names, and `synapses_1_pre` comes before `synapses_pre`, but `synapses_3_pre` before `synapses_4_pre`. The device sorted those that only add by their [lasting names](../brian-state.md), a rule from the time when it summed its inputs.

| option | consequence |
|---|---|
| Always Brian's order | Automatic names can depend on Python's collector, so a rerun could be refused on its own store |
| Brian's order only without `out` | `out` would change a result |
| Refuse where the two orders differ | Any loop with unnamed excitation and inhibition onto one voltage ends |
| **Brian's order, unless the store has been begun in another** | Chosen |

**Fix.** Two objects commute only if they do so to the bit. Where that departs from the lasting names, the model's name lists the moved objects, and a rerun reads them from its store.

**Test.** The last two tests of `tests/brian/test_order.py`. `test_neither_hash_seeds_nor_garbage_reach_a_model` asked for one model with any garbage, which contradicts Brian. Its launches with garbage now find the script's store, and have to make the same model and be accepted.

**Cost.** Each `run` with `out` looks into its store first. If the collector does free a name at another moment, a trial that was not yet begun gets Brian's order for those names, and with `overwrite` a finished one is computed anew.

**What stays.** A worker keeps the order of the lasting names. Brian's order there depends on the tasks that the worker has had, and a seeded task has to repeat in any worker.
