# Reading billions of weights

**Decision.** The reader joins the pieces of state before it loads them, draws a projection's tiles once for half a million targets, and cuts its batches where tiles end.
A digest has no order, so it fetches each neuron's state once for all projections, and hashes it on all cores while the next is fetched.

## The problem

`ranvier weights --digest` took 58 s for two areas of [a quarter of the target](a-quarter-of-the-target.md), and is needed for 7 billion weights.
Reading the code showed four faults. Each projection fetched all columns of its targets. Only eight threads made synapses, and one sorted and hashed them.
Each batch drew its tiles anew, which under `fixed_outdegree` takes nearly as long as drawing all.

**The wrong guess** was that those were the cause. With all four mended the processor time had not fallen, and a profile showed 90% of it in loading. A store has small pieces of state, and each cost a search in all rows of its batch.
The engine had had the same fault, and joins its pieces since.

| 139 million weights onto 65,536 of 1.4 million neurons; single runs on a busy machine | s | processor, s |
|---|--:|--:|
| e3e709c5 | 33.9 | 186 |
| the four faults mended | 16.7 | 222 |
| and the pieces joined | 3.3 | 13 |

All three gave one digest of one store. On 32 quiet cores with AVX2, 340 million weights of a learning network took 2.2 to 2.3 s.
With `fixed_outdegree` on four busy cores, 85 and 340 million took 49 and 45 ns of processor time each. So 7 billion should take about 50 s from a local disk, which is not measured.

## What is left

A list or a Parquet file comes by projection, so it still fetches a neuron's state once for each projection onto it, and one thread writes it.
