# What binds the large models, and fewer instructions for an event

**Decision.** Tiles stay at most 8,192 wide, and far synapses stay in delay buffers. Common quantiles come from a formula, one expansion serves all rows, and a list keeps
its weights in its rows. Delivery takes 5 to 20% less time, and that of a list 40 to 60% less. **The aim of twice the speed of 7a0b10e0 is missed for the large models.**

**The problem.** After [the cheaper generator](cheap-drawing.md), halvard-full was 1.2 times as fast as at 7a0b10e0, and the macaque no faster. That entry blamed the
memory's bandwidth, without measuring it, and proposed tiles of 65,536.

**Method.** *Zen 3* is a quiet EPYC with AVX2, whose 32 virtual cores act like about 20. *Zen 5* is a busy EPYC with AVX-512. There two builds of `examples/one_rank.rs` ran at once on
one core, and `perf` counted the samples of each. A build differed from itself by 2%, and once by 7%. Unless it says otherwise, a figure is from one run.

## The cores bind, not the memory

| Zen 3, ns to deliver an event of halvard-full, after the changes | |
|---|--:|
| one block on an idle machine, so in the cache | 3.7 |
| 27 blocks on an idle machine | 5.0 |
| 32 copies of the one block at once | 6.0 |
| the whole on 32 threads, whose busy area has cheaper events | 5.2 |
| halvard-medium, an eighth of the size | 5.6 |

32 threads update 58 GB/s in place, which is 116 GB/s of traffic. The whole model moves about 63 GB/s, by a count of its bytes. So **the guess was wrong**: a block that fits in the cache
is no quicker once all cores are busy. The earlier gap, from 2 ns for a slice to 8 for the whole, had compared an idle Zen 5 with a full Zen 3.

On a full Zen 3 a thread takes about 0.2 ns for an instruction of any of these loops. Leaving out one part after the other gave the times below, on a day when the host was busy.

| with AVX2 | instructions an event | ns |
|---|--:|--:|
| adding to a sum | 4.8 | 0.8 to 1.1 |
| the same, with all sums folded into 4 KiB | | at most 0.3 less |
| a normal or lognormal weight by the formula | 5 to 7 | 0.7 to 1.3 |
| the same by the table of cubics | 8 to 11 | 0.5 to 1.0 more |
| both words of the generator | 3.4 | |
| a row's length, over the synapses of a banded row | 3 | |
| a bucket | 11.6 | |

## Why not wider tiles

The probe with tiles of 65,536 draws a far synapse at arrival for 3.4 ns on Zen 5, since it hashes ten empty rows for each. The engine's slice put one through a buffer for about 3.5.
The probe gains on near synapses (1.55 ns against 2.1) and on neurons. It needs AVX-512, has a generator of two multiplications, 32-bit sums and no exact totals. And a rank of 9,000
neurons would draw seven times what it keeps of 42% of its events. So this was **reasoned, and not built**.

## What was kept

| | gain by itself |
|---|---|
| **Quantiles by a formula** for uniform, normal and lognormal values. It errs by 10⁻⁴ deviations, where the cubics err by twice that. Gamma distributions, far tails and long-tailed weights keep the table | a fifth to a third of a weight's time on Zen 5. On Zen 3, 6 to 13% of drawn delivery, and 14 to 24% of stored |
| **8 synapses in the average band,** not 4 | 3 to 10% of the macaque's delivery on Zen 3 |
| **Asking for the buckets' ends** before an input writes to them | halvard-full's buckets went from 1.6 to 0.8 ns an event on Zen 5. Without it, its delivery takes 17% longer on Zen 3 |
| **One expansion** of rows into lanes, in place of a loop over rows and a queue of pairs. Short rows mark their ends, and long ones are written one by one | none for short rows. Long ones are drawn 6 to 15% quicker, with a salt that is made once a row |
| **Stored runs** of at most 8 entries, copied from memory to memory. The vector had passed through the stack four times | 18 to 29% of moving runs |
| **The first stored rows of all inputs are asked for together** | 9 to 15% of delivery with 100 populations |
| **A list's weights in its rows.** Each event used to look its weight up in a table. A synapse takes 8 bytes, not 12 | 8.7 to 3.3 ns an event, and 6.0 to 3.5 in another run. One sort less makes the engine's build a quarter shorter |

All of them together, against e3e709c5:

| ns to deliver an event, Zen 5 with AVX2 | before | after |
|---|--:|--:|
| 500,000 neurons of halvard-full | 5.3 | 4.3 |
| as many of the macaque | 4.0 | 3.8 |
| spread delays, seeds 403 and 407 of `examples/family.py --plain`, drawn | 4.2, 4.6 | 3.8, 4.2 |
| the same, stored | 3.8, 3.3 | 3.6, 2.9 |
| rows of a few synapses, where neurons dominate | 10 to 32 | no less |
| a 30th of `examples/sheet.toml`, stored | 8.5 | 7.5 |
| short-term plasticity, 25,000 neurons with 800 inputs | 8.3 | 7.9 |
| a static network of that size as lists | 6.0 | 3.5 |

**Whole runs** on 32 threads of the Zen 3, from launch to exit, with three fresh seeds. They include the gains of the neurons and of the scheduler. The host was busy during the first round of 7a0b10e0.

| seconds | 7a0b10e0 | now | times as fast, by the medians |
|---|--:|--:|--:|
| halvard-full, 300 ms | 31.3, 26.2, 26.5 | 18.1, 18.1, 19.1 | **1.46** |
| the macaque's ground state, 700 ms | 27.3, 23.6, 23.7 | 20.5, 21.3, 20.4 | **1.16** |
| `examples/sheet.toml`, 1.5 s | 24.7, 17.4, 17.9 | 9.2, 9.7, 8.7 | 1.94 |
| `examples/adex.toml`, 5 s | 4.1, 4.3, 4.3 | 1.3, 1.4, 1.3 | 3.2 |
| the same with `--scale 10`, 1 s | 5.6, 5.5, 5.5 | 2.0, 2.1, 2.0 | 2.7 |

**After those runs** the neurons' state is again fetched while their input is added up, but only above 100,000 neurons a thread, since smaller networks had lost by it. In the same series it took halvard-full
from 19.1 to 17.5 s with one seed and from 18.1 to 19.3 with another, and the macaque from 21.3 to 19.3. The neurons' time fell each time, by 10 to 26%. Four slices on Zen 5 took 1 to 12% less.

**Small ranks.** A busy rank of halvard-full on 1,024 processes once seemed 6 to 12% slower than at 7a0b10e0 with `--synapses drawn`. But the two builds had heard different spikes.
Here both run today's `one_rank.rs`, as in `one_rank examples/halvard-full.json 1829211 900 5000 1 drawn best`, at once on one core of Zen 5, three times.
The times are of the whole process. Up to a third goes on making the others' spikes, which draws each ratio towards 1.

| processor time over that of 7a0b10e0 | AVX-512, cdfb434c | with thin batches joined | AVX2, cdfb434c | joined |
|---|--:|--:|--:|--:|
| 9,000 quiet neurons | 0.93 to 0.95 | 0.93 to 0.94 | | |
| 900 busy ones | 0.95 to 0.98 | 0.91 to 0.95 | 0.79 to 0.80 | 0.76 to 0.78 |
| the same with `--synapses drawn` | 0.99 to 1.01 | 0.93 to 0.96 | 0.73 to 0.80 | 0.72 to 0.78 |

In earlier series with AVX-512, cdfb434c's busy rank had 0.96 to 1.06, and a first version of the joining 0.92 to 1.01. No whole run on 1,024 processes was timed.
Such a rank keeps a ninth of each batch, and so drew its weights about 60 at a time. It now joins those batches first. Four other networks changed by -3 to +2%.
Dropping the second of a pair before it is appended was tried again, and gained 1%.

## What failed

- **The first formula** took a logarithm by a polynomial, and had 109 instructions for 16 weights against the table's 135. It gained a seventh. A square root and a ratio of higher degree take 76.
- **The formula's error at a bound** left a gap there: a third as many weights lay within 10⁻⁴ of 0 as should. So a bound is now put where the formula itself reaches it.
- **Asking for the next chunk's first line,** and for a bucket's next line less often, gained 4 to 10% of the buckets' time. We had blamed those for the stalls, and then page walks, but a heap in huge pages gained nothing. It was the
  ends of 300 buckets, which leave the cache between two visits. Asking for them once for each of the first 512 events only moved the stall. They have to be asked for once each.
- **Looking a list's weights up when the spike is heard,** row by row, was a quarter slower than at arrival.
- **Sifting in two passes,** the masks first, was a sixth slower than in one. Dropping the second of a pair before it is appended gained nothing.
- **Merging the ranges of sources** that a stored spatial row is searched in gained nothing.
- **Spatial rules one cell at a time** were not built. Fetching positions is 23% of drawing, and under half of that is waiting for them. By default such synapses are drawn only once.

## Lines

Files are counted whole, by their main job. So the last row of each group still has some lines for other features.

| | 7a0b10e0 | 3e06d352 |
|---|--:|--:|
| **`wiring` and the engine's `delivery`** | **7,419** | **8,707** |
| the table of plastic synapses | 268 | 569 |
| edits in place: `renewing.rs` and delivery's `listed.rs` | 0 | 223 |
| older numerics, and streams of values | 0 | 129 |
| unit tests | 45 | 65 |
| the rest, which draws, stores and delivers static synapses | 7,106 | 7,721 |
| **`neurons`, `cpu` and `layout`** | **5,725** | **7,860** |
| edits and queries in place | 0 | 406 |
| signals | 0 | 276 |
| the two `saving.rs` | 120 | 270 |
| unit tests | 198 | 335 |
| `layout` | 995 | 1,149 |
| the rest of `cpu`, which builds and schedules blocks | 1,668 | 2,221 |
| the rest of `neurons`, with their kernels | 2,744 | 3,203 |

So **the engine is longer than it was, also without its new features**: by 9% for static synapses, and by 17% for neurons. Deriving the defaults of working spaces took out about 80 lines.
A reading of most kernels found no old one beside its successor, and no path for one benchmark. Much of the growth is for speed: prefetching, lists with their weights in their rows, and vector paths for out-degrees and varying drives.
The queue of pairs and the two types of input are gone, and all that older numerics need is one table in `old.rs`.
Two more deletions were tried, and undone. Without the list of an input's cache lines the macaque's delivery took 6 to 13% longer. Without the filter of sources that have no stored row, sparse networks took 3 to 7% longer.

## Next

- Let an entry's 19 bits be the weight itself, and not its quantile. A stored synapse would then need no formula at each event, which is a fifth to a third of its time. But rows would no longer outlast a change of weights.
- The macaque visits about 25 thin inputs of each block every two steps, since any of them may have a delay of one step. That is about a quarter of its delivery. A band for their rare short delays would let the rest wait.
- With 20 million listed synapses on 8 threads, 3.4 s of a run of 4.4 went on the build at e3e709c5. A list is read once to check it, which now has a thread for each row group, and again in each block.
