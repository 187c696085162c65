# Delay buffers, and reading stored rows

**The problem.** Events that are not [drawn at arrival](drawing-at-arrival.md) must wait for their step. The first engine
had [a ring of sums and buckets](ring-or-buckets.md), and a rule to choose between them. On halvard-full a quarter of all
time went on appending to buckets, because each append waited for a line of memory that it was about to overwrite.

Times are seconds a biological second on 32 threads of a Xeon, engine only. The machine had other guests, so each pair
was run in turn, several times, and only differences that held up are given as differences.

## Buckets in two forms

A bucket is a list of chunks of 32-bit entries, and the chunks are reused, the warmest first.

- **Streamed** (a4fcd02), when a thread's buffers exceed its cache. Events are first sorted by step in a small table, and go
  to their buckets in whole cache lines, with stores that bypass the cache. This and the kernel for short rows together took halvard-full
  from over 50 s to 36 s.
- **Cached** (14f632d), for small models. There the stream was a loss: it pushed out to memory what would have stayed in
  cache until its step. Each event is written straight to its bucket.

A bucket that outgrows eight entries a neuron is added up ahead of its time, which bounds the memory of a burst.

## Stored rows: at arrival, or once?

If drawing at arrival is good, reading a stored row at arrival should be too. It needs no buffer at all. We built both.

| | microcircuit, stored |
|---|--:|
| each delay of a row is read in its own step (a4fcd02) | 0.34 |
| **the row is read once, and its runs of one delay are moved to the buckets as vectors** (14f632d) | 0.275 |

**The wrong guess** was that a short row is as cheap to read as to draw. It cost about 14 ns even when it was in cache,
for its place in the row and a loop whose end is mispredicted, and it has five synapses. Drawn rows avoid that by lying
side by side in vectors, which rows in memory cannot. Six ways to prefetch them gained nothing. So 14f632d removed the
first design.

A stored entry takes two bytes if all weights of its projection are equal, and four otherwise.

## A ring of counts

With equal weights an event need only be counted. So a ring of small counters, one for each neuron and coming step, could
take the buckets' place for `bursts.toml`, and handle each event once instead of twice. It was built (5abe3ff), and took
0.177 s against 0.178 s. That model's time goes on reading rows and on waiting for the slowest thread, not on the
buffer. It was removed in 63d274b. Its first version was faster and wrong, since it left some bits of an entry unmasked; the digest that is
checked with every timing caught that.

So the engine now has one kind of delay buffer, and the rule that chose between two is gone.

## What it costs elsewhere

A stored build at first took about 25 ns a synapse. It listed the synapses, sorted them by source, and then each row by delay. Now one
counting sort on both puts each entry straight in its place (a72a73f). For the microcircuit that halved the time outside page faults,
from 19 to 9 ns a synapse, where the first engine takes 7 to 8. With an in-degree of 100,000 it is now quicker than the first engine.
Page faults add from 1 to 13 ns for either, as the host pleases. The [cost model](engine-cost-model.md) counts the build, and so short runs are drawn.

## Memory that was not buffers

`sparse.toml` took 140 MiB against the first engine's 70. Most of it was *sums*. An idle thread prepared several steps ahead, each in 32 KiB of sums
that got some 75 events, and kept up to 32 spare ones. A block with few events now only fills its buffers early, and a thread keeps ten spares (790e8db).
On 32 cores of an EPYC that is 78 MiB against the first engine's 61. Preparing the sums all the same takes 96 MiB there, and the same time. On
a Xeon that was busy with other work it was 15% quicker, and we did not find out why.

Each buffer also reserved address space for all buffers of its block, and now does only for its own (5586c27).

For a million neurons and one listed synapse of 300 ms, the engine alone takes 26 MiB, as the first did, now that a block's ring of spikes no longer
spans the longest delay. A whole run takes 94 MiB (113 at worst) against 88; the rest is probably the neurons' states on their way to the store.
