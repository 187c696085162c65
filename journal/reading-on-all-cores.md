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

## Tighter loops, and decoding ahead

A profile on 8 cores showed two things. A spike cost far more than its limit: decoding took 22 ns and merging 10, on a busy host. And the threads were busy for only half of the time, since each batch has up to five rounds that all wait for their slowest.

- **Tighter loops.** The decoder's state stays in registers while it gives many events. The merge moves a section's spikes of one step together. The statistics find a group once for a run of spikes, and no longer divide to tell whether a neuron is sampled. CSV puts a step into digits once.
- **Decoding ahead.** While the caller works through a batch, idle threads decode the next. That fills the waits of both, and the time in which one thread writes.

We had named another remedy: to note where each section's code stands at the start of each stretch of steps, so that one thread can decode, sort and use a stretch alone. That needs a pass over all codes or a new format, and the statistics need each neuron's spikes in order anyway. It was not built.

Seconds for the same 300 million spikes, and in brackets the seconds of all threads together. These are single runs in turn, on 8 cores of a Xeon whose other cores were overloaded, so they do not compare with the table above.

| | before | tighter loops | and decoding ahead |
|---|--:|--:|--:|
| `statistics` | 7.1 (28) | 5.4 (23) | 3.9 (19) |
| `spikes` | 4.4 (21) | 2.8 (13) | 2.1 (11) |
| Parquet | 11.5 (54) | 11.5 (49) | 9.4 (47) |
| SONATA | 10.6 (29) | 9.3 (30) | 8.3 (28) |

The last column also has a table of the sampled neurons, and a shorter path from one code to the next. `statistics` and `spikes` gave the same bytes as before.

Samples now get threads too. The log does not count them, so their number is estimated from the bytes of the last window that its spikes do not explain. `voltages` of 40 million samples took 1.9 s on 4 cores, where it took 5.1.

## A billion spikes on 32 cores

The same model for 10.3 s, on an EPYC with the store and the exports on a tmpfs. Seconds, as the range of three runs, or a single run. The commands of 3e61681d ran side by side, each on its one core. The last column is from another such machine.

| | 3e61681d | batches of 65,000 a thread | of 500,000 | the gain, by medians |
|---|--:|--:|--:|--:|
| `verify` | 21.5 | 0.9 to 1.1 | 0.9 to 1.0 | 22 |
| `statistics` | 39.4 to 44.3 | 7.9 to 9.7 | 4.7 to 4.9 | **8.5** |
| `spikes` | 28.2 to 30.1 | 5.1 to 6.2 | 2.8 to 3.1 | **9.8** |
| Parquet | 92 | 12.0 to 13.3 | 9.6 to 16.5 | **9.2** |
| SONATA | 69 | 18.7 to 19.1 | 13.4 to 48.3 | **at most 4.8** |
| NWB | 252 | 30.1 | 21.8 to 24.1 | 11 |

**`verify` and NWB meet the aim of ten times, and the others miss it.** The first write to a fresh machine's tmpfs is slow: 16 GB of zeros took 44 s, and then 7.1 s. That explains the worst runs of the last column.
It also flatters the gains of the exports, above all SONATA's, whose single old run spent 45 s in the kernel. Those 7 s are SONATA's limit, so it cannot gain ten times.

The threads were busy for only two fifths of the time, and a quarter of that was in the kernel. We guessed that the allocator gave its pages back after each batch. **That was wrong:** the cost is that of waking 32 threads and waiting for the last, several times a batch.

| each remedy alone | `statistics` | `spikes` | |
|---|--:|--:|---|
| none | 7.5 to 8.4 | 5.2 to 5.7 | |
| the allocator keeps its pages | 7.5 to 8.1 | 5.0 to 5.5 | not kept |
| sorting into buckets by runs, with one copy less | 7.3 to 7.7 | | not kept |
| batches of 16,000 a thread | | 12.1 | |
| of 260,000 | 4.8 to 5.1 | 3.2 to 3.3 | |
| **of 500,000** | 4.7 to 4.9 | 2.8 to 3.1 | built |

The first two, with NWB's times converted on all threads, took Parquet, SONATA and NWB from 12.6, 22.6 and 30.5 s to 12.5, 16.8 and 29.8, in single runs. With batches of 260,000 as well, they took 8.8, 14.0 and 23.2 s.

A thread's share of a batch now grows with the number of threads, from five on, so a small read takes no more memory than it did. On 32 cores these commands take 0.5 to 1.6 GiB.

**What is left.**

- SONATA is bound by its one writer, which spends about 4 s in the kernel on 4.8 GB. More writers would not help on a file system that locks a file for each write.
- Over two fifths of Parquet's time go on the column of the populations' names, which its library clones, hashes and compares for each row.
- `statistics` misses the cache once for each spike, in the sums of its neuron. That is a quarter of its time.
