# Synapses act on a clock through one mechanism, the pass

**Decision.** In a *pass*, all synapses of a projection run the same compiled statements. One comes before each step, for clock-driven equations and summed variables, and others at a period.
`normalise` is the text of such a statement. A projection with frequent passes keeps its values in columns by target, and any other in its rows.

**The problem.** Normalising 3.2 million weights every 20 ms took a script, 64 to 151 s a biological second against 1 without, and 2 GB of store for each. Rules with thresholds of calcium could not be written.

## The roofline

All figures are from single cores of a Xeon with 2 MB of second-level cache each, on a host whose other cores were all busy. `tools/benchmarks/passes.py` gives them.
Such a core reads 19 GB/s from 32 MB and 9 GB/s from 512 MB, and changes 17 and 9 GB/s in place.

| pass | bytes that it must go through | ns a synapse at 18 GB/s; at 9 |
|---|---|---|
| normalising | 8 read, and then 8 changed | 0.9; 1.8 |
| the same in rows, with the targets' places | 10 and 10 | 1.1; 2.2 |
| a step of an NMDA synapse | `w` read, `x` and `s` changed | 1.3; 2.7 |

The network of the problem has 160 million visits a biological second, which is at least 0.14 s of one core. Without normalising it takes 0.41 s.

## What it means

- **A sum takes its terms by source.** A block has all synapses onto its neurons, and both orders in memory add a target's terms one after the other in that order. So doubles give the same bits on any layout, and no fixed-point sum is needed.
- **A statement with a sum is cut into sweeps.** Only the last sweep writes. The earlier ones work out again what they need, which is cheaper than storing it. All that is the same for a target's synapses, such as the factor, is worked out once for the target.
- **The step pass comes after all events that have arrived by the step's beginning,** and after the neurons' assignments and early input. That is Brian's order, and ten cases give Brian's very spikes. A synapse that sees its target at once is then
  half a step ahead of a saved state, so no event may put its clock back.
- **A periodic pass comes at the end of its step,** so that weights which are read at a multiple of the period have their sums. At the beginning of the next step, as in Brian, each read would have shown the largest deviation.
- **Nothing of a pass is saved.** The sums of time 0 are added up when the synapses are made. So the store does not grow, and a later stage can begin to normalise.
- **Bounds clip once.** Sharing out what was clipped would take a loop of sweeps, and the published rules do without it.
- **Built-in and lazy rules do not catch up for a pass.** Their weights are normalised as they would be read.

## What each change gained

Seconds for a biological second, on one core. The digests of all variants of a model are equal.

| | normalised triplet rule | normalised own rule | NMDA, 8,000 synapses |
|---|--:|--:|--:|
| no pass | 0.41 | 0.51 | |
| batches copied out of the records and back, value by value | 2.0 to 3.2 | 3.4 to 3.7 | 0.88 to 1.24 |
| records with one value unpacked in vectors, and the next batch fetched meanwhile | 1.22 | | |
| that, and only the synapses of targets that have fired picked out of their rows to catch up | | 2.9 to 3.3 | |
| columns by target, changed in place | see below | 2.4 | 0.18 to 0.22 |
| tiny values set to 0 once in 256 steps, and not in each | | | no change that the noise lets through |

The first version took 11 to 17 ns a synapse, where we had guessed 3. Its program was 3 to 8% of that: on these cores each scalar copy costs about 1 ns, so a pass must not move values one by one.
Picking synapses out of their rows gained too little, since the scan took 4 ns a synapse, and it was deleted again.

Columns by target make each spike miss the cache for each synapse, and take 4 bytes more, or 12 for equations. They pay while a synapse has several passes for each spike, so they are used up to a period of 50 ms. On four cores:

| every 20 ms | no pass | in rows | by target | store, without and with |
|---|--:|--:|--:|--:|
| triplet rule | 0.11 to 0.12 | 0.35 | 0.23 | 18.6 and 18.7 MB |
| own rule, `lazy` | 0.14 | 0.74, while it still caught up | 0.26 | 19.9 and 20.0 MB |
| own rule | 0.13 to 0.15 | 0.78 | 0.60 | 18.8 and 18.9 MB |

With the triplet rule, a visit costs 2.6 ns with all that it adds to the spikes. That is 1.4 times what main memory allows, and 2.9 times the limit of the shared cache.

The first build with such columns for a built-in rule had another digest than the rows. Its batches left out the synapses' numbers where rows are long. A test now holds the two orders to each other.

## Against Brian's C++ mode

On one core, with 20% of all pairs connected. The figures are the medians of three runs in turn.

| synapses | NMDA with a sum | Brian | calcium rule | Brian |
|--:|--:|--:|--:|--:|
| 8,000 | 0.20 | 0.16 | 0.20 | 0.08 |
| 50,000 | 0.83 | 0.99 | 0.89 | 0.41 |
| 200,000 | 2.59 | 4.37 | 3.08 | 1.97 |

**The aim of twice Brian's speed is missed.** The largest NMDA case takes 1.3 ns a synapse, which is the limit of the cache, and is 1.7 times as fast as Brian.

## What still stands in the way

- The calcium rule is bound by its arithmetic: 60% of its time is in the compiled loop, at 1.1 ns a synapse. That loop keeps the order of the operations, and checks for NaN. Brian's is compiled with `-ffast-math`. Leaving out the bounds gained 3%.
- NMDA can only get quicker with fewer bytes. Its `x` and `s` are the same in all synapses of a source, which could hold them as it does for events. A constant `w` need not be read.
- A rule of one's own that is not `lazy` takes four times as long when it is normalised. Each spike of a target then visits that target's synapses one by one, at about 160 ns each, where a spike of the source takes the same events along its row for a few.
  Most of that goes on finding each synapse's source and values. A loop over one target's lane, which knows both, would be a second implementation of `on_post`.
