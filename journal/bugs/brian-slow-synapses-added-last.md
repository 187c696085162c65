# Brian's slow synapses added after all other pathways

**How it showed.** Synapses `a` with a delayed `on_post` bring 0.3 and 0.2, and static synapses `b` bring 0.1. The target passed `v > 0.6`, and in Brian it does not. 10 of 313 random networks differed so.

**Found by.** An independent test of the Brian device.

**Cause.** What unfolded synapses add arrives a step of the engine after the spikes, and all pathways took their spikes in one phase. Where Brian's order did not fit that, `assign_phases` tried again with additions that commute, and said nothing. A `run_regularly` that adds between two pathways took the same way.

| option | consequence |
|---|---|
| Refuse | Plain scripts end, for the last bit |
| Unfold each pathway that has to wait | A large static projection would cost a neuron for each synapse, and could only add |
| **Let a static pathway wait, by a longer delay in the engine** | Chosen. Its receptor already had a phase of its own |

**Fix.** The second try is deleted, and an addition is a change like any other. A static pathway that has to wait is *late*. Synapses that learn and have to wait are unfolded, as they were for any other conflict. Receptors act in the order of their phases.

**Test.** `tests/brian/test_order.py` has the tie, all six orders of three kinds of synapses, and statements between two pathways.

**Cost.** Synapses that learn become slow if they follow slow ones onto one variable. Brian's log says so, and a lower `order` avoids it. The drawn delays of a late pathway are listed. Neither was timed. Two refusals are gone, since a late pathway may do more than add.
