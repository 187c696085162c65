# Quick ordered additions: Brian's bits at about the price of a sum

## The problem

[Ordered receptors](ordered-receptors.md) gave Brian's bits, but made the steps 1.2 to 2.4 times as long as summed input for sparse networks, and 4.6 to 13 times for dense ones.
Each neuron with input left the silent step, sorted its spikes, and took a round of the receptors' program for each.

## What it must cost

Nothing about an addition in order is dear. A spike with its own weight has to read 10 bytes, and to load, add and store one double, in a column that stays in the cache.
That is the work of an integer sum, which takes 1.0 ns here. Equal weights need only their count, and then one masked vector addition for each spike of the busiest of 64 neurons:
with 2 spikes a step, about 7 rounds of 8 vectors, or 0.3 ns for a neuron and receptor. Order needs no sort of spikes, since all synapses of a source with one delay stand at one place in it.

## What was done

The processor seconds of the rank, in single runs on a host with three to four busy processes for each core. "Dense" is that of the table below.

| change | gain |
|---|---|
| **Additions go ahead of the step.** The compiler finds receptors of the form `x += weight*f if c else x`, and takes them out of the step's program. Spikes wait in runs of one source and delay, and only runs are sorted, if any is out of order | dense and equal: from 4.6 times the sums' time to 1.1 s for their 1.0. Dense and listed: from 13 times to 5.4 s for their 2.9 |
| **A flag such as `not_refractory` is a mask,** so the factor is worked out once and not for each neuron | sparse onto `v`: from 4.35 to 2.16 s |
| That mask as operations on bits, since a choice between doubles had become scalar code | dense onto `v`: from 2.41 to 1.24 s |
| **A static weight is the synapse's `w`** unless a pair is there twice, and its targets keep no archive of their spikes | dense and listed: from 5.1 to 4.2 s. The archives were 0.27 s of the sparse one |
| **Synapses that only carry a weight skip the batches** of plastic ones | from 4.2 to 3.5 s |
| A long row begins the runs of all delays at once, and each list is fetched ahead | dense with delays, together with the last: from 8.1 to 3.1 s. Beginning the runs alone gave 7.1 |
| A waiting spike has the 10 bytes of a synapse's record, so a row with one delay is one `memcpy` | from 3.5 to 3.0 s |

An addition may overtake the rest of the step only if nothing can tell: the model has no differential equation, nothing reads `previous` of that variable, and no earlier receptor that stays behind uses it or changes what it reads.
Brian's models have only an `update`. Other ordered receptors, such as `v += w*(E - v)`, still take rounds, but from lists that are in order already.

## The result

`python -m tools.benchmarks.brian_steps` on that host: the ranges of three seeds, with the builds in turn. The summed build is 997cd109 with link-time optimisation, and the ordered one had none.
Sparse is 20,000 neurons with 80 inputs at 6 Hz for 5 s. Dense is 5,000 with 1,000 inputs at 23 Hz for 4 s. The figures include building the synapses, which has become quicker for lists.

| synapses | sparse, summed | ordered | dense, summed | ordered |
|---|--:|--:|--:|--:|
| equal weights | 2.1 to 2.6 | 1.7 to 2.2 | 0.9 to 1.3 | 1.5 to 1.8 |
| the same onto `v`, unless refractory | 1.7 to 2.4 | 2.0 to 2.8 | 1.1 to 1.2 | 1.1 to 1.5 |
| a list of weights | 2.3 to 2.4 | 2.0 to 2.1 | 2.7 to 3.9 | 2.2 to 3.5 |
| and of delays | 2.6 | 2.7 | 3.2 to 3.6 | 3.9 to 4.7 |
| STDP | 4.8 to 6.3 | 4.1 to 4.5 | 6.9 to 9.7 | 8.2 to 12.0 |

So sparse networks are level, and dense ones take up to about 1.4 times as long. By the profiles, counted spikes cost 0.33 ns for a neuron and receptor, which is the estimate.
A listed spike costs 2.5 ns for the sums' 1.0: 1.6 to copy it into its queue, and 0.9 to add it. A longer run than these would show more of that.

## What was tried in vain, and what is left

Fetching all of a long row in one burst, and not just its first 2 KiB, moved the time from the copy to the fetch.

To reach the sums' 1.0 ns, the neurons would have to read the rows where they lie. That needs a kind of projection that has neither a queue nor saved weights, in the layout and in the plan too. It was not built.

## The test

`additions_ahead_of_the_step_have_the_bits_of_those_within_it` in `crates/engine/tests/engine/ordered_receptors.rs` counts which additions go ahead, and holds them to the rounds' bits on any layout and through saves.
