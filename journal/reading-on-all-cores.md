# Reading spikes on all cores

**Decision.** The store's reader decodes the sections of a window side by side, and merges them by a counting sort. It lends its threads to whoever takes the spikes.
A read gets one thread for every 8 million spikes that it expects, so a small one starts none and takes no more memory than before.

**The problem.** A billion spikes took one to two and a half minutes in `statistics`, `spikes` and each export, on one core. The aim was ten times less on 32 cores.

**The limit.** A spike is 1.8 bytes in the store, so reading it from the page cache and checking it takes under 0.5 ns. Decoding takes about 4 ns, but a section's Rice code can only be decoded from its start.
A population with a fifth of the spikes therefore sets a floor of 0.8 ns a spike. SONATA and NWB write 16 and 8 bytes a spike, and NWB 8 more to its scratch file, so the disk bounds those.

**Options.**

| | |
|---|---|
| a reader for each stretch of time | The simplest, but a window can be the whole run, and each reader would decode it from its start. The statistics would need sums that can be joined. Not built |
| a reader for each range of neurons | It suits the statistics, but not CSV or Parquet, which are by time. Not built |
| **threads inside the one reader** | Every reader gains, and errors, repairs and following stay as they were |

A batch covers as many steps as gave the wanted number of spikes last time. Each section may decode only its quota, so a sudden burst ends the batch early and does not fill the memory. That keeps the bound of [the heap](spike-files.md) that it replaces.

**What it gains.** `tools/benchmarks/readers-speed.sh` with 300 million spikes of 8 million neurons, on 32 cores of an EPYC. Seconds, as the range of three runs of each build in turn.

| | before (6eb08268) | all cores (ab6e46b0) | batches in pieces (988d9aa0), on a like machine |
|---|--:|--:|--:|
| `statistics` | 14.6 to 21.3 | 5.1 to 5.4 | 4.3 to 5.5 |
| `spikes` | 8.0 to 8.4 | 3.2 to 3.5 | 2.7 to 3.1 |
| `verify` | 6.2 to 6.9 | 0.7 to 0.9 | 0.3 to 0.5 |
| Parquet | 25.0 to 27.2 | 6.0 to 6.9 | 5.2 to 5.9 |
| SONATA | 9.6 to 16.1 | 8.1 to 11.4 | |
| NWB | 75 to 94 | 30 to 32 | |

**Only `verify` meets the aim.** The others gain three to four and a half times, and SONATA next to nothing.

We had guessed that joining the threads' pieces into one batch would cost 0.5 ns a spike. On 8 cores it was over a third of the one thread's work that the others wait for, since the pieces lie in other cores' caches.
Rayon also gave the two busy populations, which are neighbours, to one thread. So the large readers now take a batch in its pieces, and each section is a task of its own. That is the last column, and gained only a tenth.

**What is left.** Each spike still passes from one core to another twice: from its section to its steps, and in the statistics on to its neuron's sums. Between those rounds all threads wait for the slowest, and for the next parts to be fetched.
The next remedy is to note where each section's code stands at the start of each stretch of steps. One thread could then decode, sort and use a stretch by itself. Samples are still read on one thread, since the log does not count them.
