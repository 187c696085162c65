# Lists are read in columns, and arrays of weights stay out of the model

**Decision.** A list is read, checked and digested a batch of rows at a time, in vectors, and a rank deals its rows straight into buckets by source. An array for `set_weights` needs no query once its synapses have been counted,
and reaches the ranks as an edit. A read of weights goes in pieces, and keeps nothing. This changes parts of [the weights of lists](weights-of-lists-are-state.md) and of [a store's own lists](owning-the-lists.md).

All times are from two cores of a Xeon that was busy with builds, so they spread by a third.

## A trial with `reset` and `set_weights`

2,000 neurons with a million listed synapses take about 0.2 s for their 1.5 s. A trial needs little more: 8 MB to the rank and into the store twice, as the input and as the last state, with a flush of the disk.

| step | `reset` | `set_weights` | `advance` | trial, s |
|---|--:|--:|--:|--:|
| before | 0.77 | 1.4 | 3.6 | 5.8 |
| the counts are kept, the array is one text in the model, and lists are read in batches | 0.17 | 0.11 | 0.91 | 1.2 |
| the range goes into the model, and the array follows as an edit | 0.11 | 0.055 | 0.34 | 0.5 |

- **The query.** To cut an array into a list for each target, the script asked for all synapses. At time 0 that took a launch of its own, and a sort of a million rows: 1 s. Only the counts by target are needed.
  They are kept under a digest of the wiring and the seed. Rules in space are always counted again.
- **Numbers in the tree.** A list's first weights change the scale of the sums, so the edit became a whole model, with a million numbers of JSON. Those were cloned, compared, printed and parsed some twenty times. Base64 made that a matter of copies.
- **Copies still cost.** 10 MB in the model, its file and the log's header took 0.7 s, mostly as page faults. So the edit is cut in two. The range alone is a new model, and engines then take the array in place. The text remains for `run`, whose launch takes a whole model.
- The list of this network packs into less than 1 MB, and a process remembered only its passes over larger files. It now goes by the rows.

What is left is 0.1 s for the last commit, and 0.2 s in many small parts: the array is encoded, digested, encrypted and decoded, the new store's copy of the list is checked twice, and the rank turns the weights from the order by target into that by source.

## A long list

For 15 million synapses, the launch read the file seven times, a row at a time. A pass with all digests took 100 ns of a core for each row, and now takes 40.

| step | launch to the first commit, s |
|---|--:|
| before | 6.8 |
| batches with digests in vectors; the sum of the weights comes from the first pass; a list whose lightest weight is fine needs no pass to say so; a counting sort in the rank | 5.0 |
| buckets in the place of that sort, and one pass less before the store's copy | 2.3 |

Beside the last release in the same minute, that was 2.3 s against 4.7. `connect` went from 2.6 s to 2.3, and is bound by gathering the rows in the order of their targets.

**What failed.** The counting sort took as long as the quicksort that it replaced, 36 ns a row. It went five times over 24 bytes a row, into fresh memory that the kernel had to clear.

## Memory

A query used to *open* a list: its blocks then kept 44 bytes more for each synapse, which no plan had counted. A list that has not been set is now read from its file for each query.
The answer itself took about 100 bytes a synapse in the rank, so the controller asks for 131,072 synapses at a time. That also spares a loop from getting a long answer again after its next steps.

A list that is set has to keep its exact weights. The launch that follows the first edit counts them, and is held to `--memory`. Only `plan` cannot know what a script will do.
Counting every list as set would refuse runs that fit, so `plan --sets-weights` is off by default. Each rank still gets a whole array, which is [a known issue](../docs/known-issues.md).

**A network that fires faster than estimated is not held to its plan.** Its events in flight must wait somewhere. A buffer is bounded by a sum for each neuron and step of the longest delay, which is 190 MB for 30,000 neurons and 40 ms.
Planning for that bound would refuse most large models, and a run can neither drop events nor draw them again without the spikes' rows.
