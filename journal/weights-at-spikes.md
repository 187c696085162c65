# Weights at spikes

NEST's `weight_recorder` has an event for each spike that a synapse passes on. The ranks showed weights only between steps, so `ranvier.nest` stopped the run before each source could fire again.
A stop costs 2.3 ms. [An earlier change](what-ordinary-users-met.md#the-weight_recorder) had made the stops as rare as the refractory period allows.

| way | verdict |
|---|---|
| Have the ranks stop by themselves, and send all readings in one reply | A reply is lost with its epoch. After a loss, a move or a restart of the script, the readings before the last commit would have to be computed again on the script's machine |
| Have the engine write samples into the store | Chosen. Samples already survive all of that, and `verify` checks them |

The earlier entry expected a new kind of output in the plastic path, the store and the replies. That was a wrong guess: a histogram already gives a varying number of samples.
With `record.at_spikes`, a synapse that has taken a spike gives two samples of its target, which are its source's number and its weight. So the store's format stays.
The kernels are untouched. The probe reads the rows after their step, and such a projection only stops working ahead of the steps.

| 100 neurons and 1,000 synapses, for 1 s, with the reading of the events | before | after |
|---|--:|--:|
| `iaf_psc_alpha`, no recorder | 0.03 s | 0.04 s |
| `iaf_psc_alpha`, `min_delay` 0.1 ms | 1.29 s | 0.08 s |
| `iaf_psc_alpha`, `min_delay` 1 ms | 0.92 s | 0.08 s |
| `izhikevich`, `min_delay` 0.1 ms | 7.93 s | 0.06 s |

Each is one run on one thread of a busy machine. The events are the same bit for bit.

Reading a recorder now commits the run, as reading a voltmeter does. Several spikes of one source and step give one sample, so the weights between them still take a fork each.
