# A spike's factor is worked out at its source, travels in the frames, and is saved as that neuron's state

**Decision.** Where the synapses of a projection share their parameters, short-term plasticity and NMDA saturation are one factor for each spike. The source's
owner works it out. It follows its group of spikes on the wire, and while it is in flight it is a list in the source's saved state, apart from the in-flight spikes. The synapses
stay ordinary drawn or stored rows, whose events are scaled on their way to the sums. `bernoulli_synapse` takes the same way. Only parameters that are drawn for each
synapse need an ordered input (eccb1c9).

## Who works out the factor

| option | why not, or why |
|---|---|
| Each receiver, from the source's spike times | It needs nothing on the wire. But each rank then keeps 32 bytes for every source that it hears and does their exponentials, so memory and work follow the whole network. After a restart or a move every rank needs that state of all its sources, which would be a second kind of exchange. Not built |
| The source, with the factors in flight beside the tail | This was the plan. It touches the recorder, the store's sections, the saved state, the handover and the stand-in ranks of the simulation. Not built |
| **The source, with the factors in flight in its own state** | State already has named columns of lists, and already goes wherever a neuron goes. The store, the protocol and the handover did not change by a line. At the start of an epoch the rank asks its engine for them, and publishes them with the tail |

Both ends of a channel know from the model how many factors a population's spikes have, so a frame needs no flag. For a static population that number is 0, and its
bytes are as they were. Projections with equal parameters share a slot: Wang's network has six NMDA projections in its file, and one factor on a spike. The price
is that the slots follow from the parameters' values, so the parameters of `tsodyks` synapses cannot change between runs.

A `spike_source` can fire twice in a step, and nothing on the way tells those spikes apart. Each carries the mean of their factors, which gives the same sum.

## From a factor to the sums

The kernels that draw and read rows mix the events of many spikes in a batch, and an event does not say which row it is of. But each row has a step from which its
delays count, and each event gets that step plus its delay. So a scaled row is given its place in the batch, shifted by 16 bits, as that step. No kernel had to change,
except that stored rows with one delay now can write their steps too. Rules in space got all of this for nothing.

A scaled event no longer fits in 32 bits. It takes two consecutive entries of a delay buffer, which stay together since all parts of a buffer have even lengths. So it
gets the streaming and the bound on bursts that static events have.

A far source's spike stands in the history some steps after its own. Payloads go by the spike's own step, so they are kept for longer by the greatest such slack.
That was found by reading, before any test had the chance.

## Failures

Whether an event gets through must not depend on blocks or on storing, and stored rows do not have the synapses' numbers. So it is keyed by the spike, the target
and the 19 random bits that an entry has for its weight, which such synapses keep even if their weight is constant. Two synapses of one pair then always fail together
with a probability of 2⁻¹⁹. A list has no such bits, and gets a table of which repeat of its pair each line is. A weight by distance takes the place of those bits, and is refused
together with multapses.

The first version derived a key for each spike and drew in scalar code. Mixing the spike's words into the counter lets one key serve a whole vector.

## What it costs

Nanoseconds of delivery for each of 80 million events: 10,000 sources at 20 Hz onto 8,000 targets with 500 synapses each, on one thread of a busy machine. The shared
parameters were measured twice, and the range shows how busy.

| | one delay, drawn | stored | delays of 1 to 10 ms, drawn | stored |
|---|--:|--:|--:|--:|
| static | 5.3 | 3.0 | 7.6 | 3.9 |
| `tsodyks2_synapse`, shared parameters | 8 to 11 | 6 to 7 | 15 to 16 | 13 to 14 |
| `bernoulli_synapse`, scalar (eccb1c9) | 30 | 27 | 35 | 28 |
| `bernoulli_synapse`, in vectors | 10 | 6.6 | 13 | 10 |
| `tsodyks2_synapse`, parameters for each synapse | | 72 | | 114 |

The last row is scalar code with an exponential for each event, over six arrays. It has not been tuned, and the engine's cost model has no prices of its own for any of these.

Static models were run three times each before and after eccb1c9. The digests and the bytes of state are the same. The CPU times were 1.94 to 1.99 s against 1.91 to 1.94 s for
Brunel's network, 1.05 to 1.10 s against 1.09 to 1.16 s for a fifth of the microcircuit, and 2.62 to 2.68 s against 2.59 to 2.71 s for a fresh network of the family on two ranks.

## Wrong guesses

- `iaf_bw_2001` was first one of the kinds of neuron in the generated models. They give any receptor negative weights, a negative conductance diverges, and the run ended with
  that error. Now their own model has an NMDA receptor, which also tests `nmda_receptor` outside the library.
- NEST's `tsodyks2_synapse` does not start `u` at the `U` that it is given, but at 0.5. We follow it, and the documentation warns of it.
