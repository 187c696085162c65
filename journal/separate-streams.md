# A value can have a random stream of its own, which changes nothing else

**Decision.** `stream` may be a table: one number for a projection's pairs, and one for each value. A value that it names comes from the synapse's
usual random word, scrambled under a key that descends from the key of the pairs. Models without such a table keep their kernels and their bits. PyNN gives every drawn value a stream.

**The problem.** One random word gave a synapse its target and its weight, and under `fixed_total_number` the distribution of the delays decided how rows
are cut. PyNN has a generator for the connector and one for each value, so a script that drew other weights also got other pairs.
[Lists](bugs/pynn-seeded-wiring-changed.md) hid that below 500,000 synapses, and brought three faults of their own: size and reading changed the network, and a sweep repeated it.

**Options.**

1. Lists without a limit. A cortical microcircuit would take 30 GB.
2. Separate keys for all models. That is the simplest rule, but every model would pay the last row of the table below.
3. Separate keys where a model asks for them. This was built.
4. Keeping bands of delays, by cutting each row into fixed slices that each draw one delay. The synapses of a slice would share their delay, which bends the distribution. It was not built.

**What the first version cost.** It drew each such value from the synapse's counter, under the value's key. `examples/microcircuit.json`, whose projections all have a fixed total number and drawn weights and delays: 1 s on one thread with `--synapses drawn`.
These are the processor times of three runs each, taken in turn on a busy machine, so the least of each is the best guess.

| | seconds |
|---|---|
| the release before | 3.4, 3.4, 3.9 |
| no table | 3.0, 3.4, 4.0 |
| a stream for the weights | 4.4, 4.5, 4.9 |
| a stream for the delays | 4.6, 4.9, 5.6 |
| both | 4.5, 7.1, 7.1 |

A stream for the weights costs one more call of Threefry for each synapse, and the kernel in which two synapses share a call. One for the delays also gives up the bands,
so that every event waits in a buffer. The other rules have neither, and lose only the call. So a PyNN model of this kind that was already a rule took about 1.4 to 2 times
as long as before, and one that was a list no longer cost its script any memory.

**Scrambling took the place of the second call.** A generator has to hide the order in its counters, but the synapse's word is random already. So two multiplications
under the value's key are enough. They map words one to one, which keeps each distribution exact, and a test finds no dependence between the word, its scrambling
and another. The kernel in which two synapses share a call serves again. Here the old and the new program ran at once on one core, twice for 600 ms each:

| | change with AVX2 | with AVX-512 | now, over no table |
|---|--:|--:|--:|
| no table | 0 to +4% | +1% | |
| a stream for the weights | -12 to -14% | -13 to -14% | 1.01 to 1.02 |
| a stream for the delays | -8 to -9% | -2 to -4% | 1.33 to 1.36 |
| both | -14 to -15% | -7% | 1.35 to 1.37 |

What is left is the loss of the bands. A copy of the kernel for models without a table, to spare them the branch, gained nothing and was dropped.

**Why a value's key descends from that of the pairs.** PyNN copies a generator for each projection, so a script with one generator gives all its projections the same state.
With keys that stood alone, a source would have the same weights in each of them.

**What a later generator has to keep.** Only this: with a stream for the delays, nothing about the delays may decide the pairs, and a value's word depends on its key and the synapse's own word alone.

**A wrong guess.** The first timing showed models without a table 1.6 times as slow. That build had been made without link-time optimisation, and the release's had not.
