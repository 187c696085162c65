# A cheaper generator and cheaper permutations for drawn synapses

**Decision.** Synapses are drawn with `Key::mixed`, which has five multiplications, and permuted with `Shuffle`. Threefry only derives keys and
draws what is drawn once. Tiles keep their greatest width of 8,192. With all later tuning, the family of ordinary networks is [1.30 times as fast on fresh seeds](whole-runs-on-32-threads.md), so **the aim of twice is missed**.
The 1.5 to 1.6 times below did not reproduce there, and we do not know why.

**The problem.** [The roofline](roofline-of-static-synapses.md) found that drawing took up to half of a run: 13 rounds of Threefry for each synapse, three or
more double rounds of a Feistel network under `fixed_indegree`, and both again under `pairwise_bernoulli`.

## The generator

A keyed mixer of one 32-bit counter, as in the probes, cannot number the rows of a large network. Starting each row at a random counter would let
about 1% of a large tile's synapses repeat a stretch of another row. So a row gets a *salt* from its source, and walks through the words with that salt as its stride.
The key enters twice, and so does the salt. A second word costs one more multiplication. That is 25 operations for two words, where Threefry takes about 75 with AVX2.

`crates/random/examples/words.rs` feeds both words to PractRand 0.94, with keys that are derived as a tile's are.

| version | result |
|---|---|
| the second word as `(first + walk) * factor`, folded | failed the ranks of binary matrices at once, in all orders: its lowest bit was a sum of other bits |
| with a fold before that product | the order `bands` failed the gap test at 4 GB. Bands differ in a counter's high bits, which a product does not spread |
| **with a fold of the counter too** | no failure and nothing suspicious in 128 GB of each of `rows`, `across`, `bands`, `long` and `keys`, and in 64 GB of `cells` |

Three results on the way were "unusual", the mildest grade, and were gone at the next length. The orders put neighbouring rows, steps, bands, tiles and seeds next to each other.

## The permutation

One round moves an item to another row of a grid, and then permutes that row with factors that a hash of the row picks. So two items that meet in a row
do not keep their distance, which is what [had forced more rounds](exact-laws.md) on the Feistel network. A fixed in-degree mostly takes one round, and a row of distinct targets two.

The first version gave one round to grids of 16 rows. Items 32 places apart then had distances that were 10% off their law, since multiplying
keeps a difference's trailing zeros. One round now takes 64 rows and 512 columns. Such single lags are still a few percent off in the smallest grids, but nothing can see
a synapse's place in its row. For two of the first 2, 3, 8 or 100 items, a million trials show no departure in 16 grids.

## What each change gained

One thread of an EPYC with AVX-512, whose other cores were busy, so differences under a third mean little. The numbers are seeds of `examples/family.py`, with all synapses drawn.

| ns to deliver an event | AVX2, before | after | AVX-512, before | after |
|---|--:|--:|--:|--:|
| generator and permutation: dense rows, one delay and weight (110) | 5.0 | 2.1 | 4.1 | 2.2 |
| the same with lognormal weights (101) | 4.8 | 2.5 | 3.2 | 2.5 |
| those, and dense tiles of 256 targets and not 64: 100 populations (104) | 7.4 | 4.7 | 6.0 | 2.9 |
| thin rows with spread delays (112) | 9.0 | 7.8 | 6.4 | 5.0 |
| short-term plasticity, also scaled in vectors and buffered once an event (119 with 6,000 neurons) | 15.6 | 8.6 | 12.1 | 5.1 |
| the generator in a spatial rule (a 32nd of `examples/sheet.toml`) | | | 32 | 27 |

A spatial rule without a fixed degree used to be drawn once to count its synapses, and again to store them. If the estimated rates say that storing pays, it is now stored at once.
A fixed out-degree of up to a few hundred picks its tiles in vectors. Neither was timed by itself.

Whole runs on 32 threads of a quiet EPYC with AVX2, from launch to last commit, one run each. They include the gains of the neurons' step up to 042b2e8f.

| seconds | 7a0b10e0 | 042b2e8f | times as fast |
|---|--:|--:|--:|
| the family's seeds 301 to 316, 5 s | 1.5 to 8.7 | 1.1 to 5.3 | 1.52 and 1.58 in the geometric means of two new runs (1.0 to 2.4) |
| `examples/sheet.toml`, 3 s | 30.8 | 18.6 | 1.7 |
| halvard-full, 300 ms | 26.5 | 22.4 | 1.2 |
| the macaque's ground state, 700 ms | 23.5 | 23.3 | 1.0 |

The old family's cores waited for the host 4% of the time, which flatters the first row. In the second run `auto` was within 13% of the better of `drawn` and `stored` for each seed.

**After those runs,** a fifth of the macaque's time turned out to go on following pointers from an input to its tiles and their tables, each a miss. An input now lists
those cache lines and asks for them together. Run at once on one core, two slices of the macaque took 5 and 9% less, with their builds. Four other networks stayed within 2%.

**Small ranks** paid nothing at this point, and were [measured again later](fewer-instructions-an-event.md). These are ranks of halvard-full on 1,024 processes, in seconds a biological second, three runs each on a very busy machine:

| | before (ac3d0dae) | after |
|---|--:|--:|
| 9,000 quiet neurons, drawn | 0.95 to 1.21 | 0.78 to 1.10 |
| 900 busy ones, drawn | 1.64 to 2.10 | 1.15 to 1.55 |
| the same with `auto` | 1.58 to 1.85 | 1.34 to 1.56 |

## Against NEST

The validation of COBA, COBAHH and AdEx was remade, and is within its limits. On the busy machine NEST did not finish the others, so `make validate` was not run whole then.
In its place, Ranvier's new mean rates were set beside those that NEST had given before. The microcircuit's eight populations are within 0.6% over three seeds, and the four groups of halvard-small within 1.2% over two.
It was run whole later, on the final bits of numerics 7, and all five models are within their limits. The macaque's ground state had a mean of 2.65 Hz from 500 to 1,300 ms, as before. Its single populations were not compared again.

## Tried, and not kept

- **Thin rows of a single delay through the delay buffer**, so that the spikes of many steps fill one batch. Of six networks one gained 15% and one lost as much. It is in the history, as
  "Try sending thin rows of a single delay through the delay buffer".
- **Prefetching the positions of a spatial rule's candidates.** Their gathering kept its fifth of the time.

## Why each gap stays

- **Dense rows** are near the probe's 1.7 and 2.8 ns.
- **Spread delays.** A bucket costs 0.6 to 0.7 ns in the first cache, in four ways of writing the loop, and an addition 0.3. In the engine a bucket costs about 1.3. With AVX2 a delay's quantile takes 11
  instructions and a weight's 10 to 15, against 20 for the row, the permutation and the generator together. Stored rows move whole runs, and take 1.2 ns where drawn ones take 3.3.
- **The large models.** A slice of halvard-full takes 2.0 ns an event by itself with AVX-512, and 3.3 with AVX2, but the whole about 8 on the other machine. No kernel has more than a sixth. By estimate, the neurons' state and
  the buffers move 40 to 46 GB/s in both models, so the memory is probably the limit. That was not measured. The probe has no buffers, since its tiles of 65,536 let far synapses be drawn at arrival too.
  That needs three more bits for the target, which an entry's weight now has, and blocks eight times as large. It was not built, and [the memory turned out not to be the limit](fewer-instructions-an-event.md).
- **Spatial rules** have ten passes, of which gathering positions takes a fifth and the gaps an eighth. Rows lie side by side, so each candidate is in another cell, and its position misses the first cache.
  Going through one cell at a time would cure that.
