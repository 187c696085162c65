# How far static synapses are from the hardware

**Decision.** The next gain has to come from the wiring itself: wider tiles for thin rows, and fewer operations for each drawn synapse. No kernel has a peak that tuning
could remove, and [the neurons](many-populations.md) would give about 5% where they do not dominate.

**Method.** One thread of an EPYC with AVX-512, whose other cores were busy, and one run for each figure. So differences under a third mean little.

## The floor

Loops in C for AVX2, on data in the first two caches. Each is the least of five runs.

| | ns |
|---|--:|
| adding to one of 8,192 sums of 64 bits | 0.47 |
| putting an entry into one of 64 buckets | 0.89 |
| a word of Threefry with 13 rounds, if both of a call's words are used | 0.54 |
| a word of a mixer with two multiplications | 0.14 |

So an event of a single delay needs about 1.0 ns with Threefry and 0.6 with the mixer. One that waits in a buffer needs a second word and a bucket: 2.4 or 1.6 ns.
That leaves out finding the row, the permutation of an exact in-degree, and the quantiles.

## Three regimes

The networks are generated ones that nobody has tuned for. *The probe* is a throw-away program for AVX2 with wide tiles, the mixer, two rounds of its permutation, 32-bit sums
and plain buckets. It ran on the same core, and gave the same rates. The engine's figures are its times for delivery or for the neurons, over the second half of 1,500 steps.

| ns an event | floor | probe | drawn, AVX2 | drawn, AVX-512 | stored, AVX2 |
|---|--:|--:|--:|--:|--:|
| **dense rows**: 40,000 neurons, 2,200 inputs, one delay, one weight | 1.0 | 1.7 | 5.4 | 3.9 | 1.2 |
| the same with 59,000 neurons in 100 populations, 1,500 inputs and lognormal weights | 1.0 | 2.8 | 9.9 | 6.4 | 3.8 |
| **thin rows, spread delays**: 289,000 neurons, 870 inputs | 2.4 | 6.4 | 11.6 | 9.1 | 13.9 |
| **neurons dominate**: 500,000 neurons, 110 inputs | 2.4 | 17 | 36 | 39 | |
| the same, ns a neuron and step | | 0.9 | 2.7 | 2.8 | |

The stored runs had only 600 steps, and their rates had not settled.

## Why each gap stays

- **Dense rows.** Drawing takes half of the run, and the index of the rows a tenth. A fixed in-degree goes through three or more double rounds of a Feistel network, where the probe has two.
  Each synapse then makes a whole call of Threefry, even if its weight and delay are constant and need no word. Tiles are cut for rows of 32, so a spike looks up one row for every 32 to 64 synapses.
  Stored, the plain case is at the floor, so a long run that has the memory loses little.
- **Thin rows.** The buckets take a quarter, drawing a fifth and adding a tenth. A bucket costs nearly three times its floor. Probably its ends have left the cache when their block's turn comes,
  but that was not measured. Storing does not help here.
- **Neurons.** One thread goes through 22 MB of state in each step. With 12,000 neurons, which is nearer to a thread's share of a whole machine, the step takes 1.8 ns with AVX2 and 1.2 with AVX-512.

**Not measured.** How long threads spin for each other, which needs a quiet machine. Profiles of the last release on 32 threads put it at 23%.
