# The prices are fitted by a command, and `plan` knows the store

**Decision.** The engine's prices are one struct. `python -m tools.benchmarks.prices --write` times one block of each of about 200 networks, on all cores at once, and fits the prices' proportions. It takes 25 s on 32 cores.
`plan` takes `--out` and `--store-rate`, counts the saves before the last, and prices a loss by the plan that would follow it.

**The problem.** Prices were set by hand after each change of a kernel, or not at all. Those of synapse equations were guesses. `plan` foretold 9 s for a save of 40 s on S3, and 1.6 times the memory that a short run took.

| option | |
|---|---|
| a probe for each price | The script would repeat the engine's formulas |
| time a piece of the user's own model in `plan` | It needs a gigabyte and some seconds to get out of the caches |
| **counts from the engine's own formulas** | The estimate is linear, so setting one price to 1 and the others to 0 gives its count |

Prices that the networks cannot tell apart stay near their old values. The prices of spatial rules and of storing are not fitted. The scale is left alone, since `plan` and the balancer measure a machine's speed for themselves.

Two fits were made on an EPYC with AVX2, with 64 seeds each. This is the estimate over the time for the held-out networks of the second: the least, the median and the greatest.

| | old prices | fitted |
|---|---|---|
| drawn synapses | 0.57, 1.03, 1.85 | 0.73, 1.05, 2.11 |
| stored | 0.59, 0.90, 1.66 | 0.75, 0.97, 1.87 |
| plastic | 0.13, 0.91, 1.16 | 0.14, 0.95, 1.25 |
| with equations | 0.11, 0.84, 1.44 | 0.10, 0.77, 1.35 |
| building plastic ones | 0.63, 1.43, 1.96 | 0.48, 1.09, 1.49 |

The values near 0.1 are probably the benchmark's own fault. The fit does not name its networks, so eight of the held-out plastic ones were timed again on a busy host. Seeds 120 and 108 gave 0.22 and 0.39, and the others 0.64 to 1.35.
For both, the piece is a third of its population, and has 15,000 or 28,000 events a step where about 4,000 is usual. So it seems to run away, since no inhibitory neuron hears it. An event then takes 50 to 90 ns, perhaps for
the many spikes of its target, which the estimate does not count. The outlier with equations was not timed again. To see it:

```sh
python examples/family.py 120 --learning --neurons=300000 > model.json
cargo run --release --example price_counts -- model.json drawn
```

In the first fit plastic synapses were within 0.83 to 1.33, and equations within 0.52 to 1.41. Clopath's rule is not among the networks, so its four events a spike are still a guess.

**Only some prices were taken,** as the geometric mean of both fits: those of equations, plastic rows and building. A plastic event stays at 19 ns where the fits say 21, since whole runs were already foretold too slow.
The static ones were left, until [whole runs](#stored-rows-from-whole-runs) priced stored rows. The two fits disagree on them (a row 2.2 or 12 ns, an addition 2.0 or 1.2), they hardly narrow the errors, and they would change what the engine stores, which there was no time to measure.
With their means, the balancer's test of a slow machine also moved 13% of the neurons against its bound of 12.5%, on its own seed and on others: 7 of 18 failed.

**Memory.** The excess was the copy of the state that a rank saves from while it computes. A run that commits only at its end never makes it. But a slow store or a fault can bring a commit, so `memory_per_rank_mib` stays the bound,
and `likely_memory_per_rank_mib` is new.

## Foretold and measured

`tools/benchmarks/forecasts.py` on 32 cores, with machines as processes. Each is one run, foretold over measured, and **before** the prices above were taken.

| seed, machines | run, s | steps, s | a save, s | a rank, MiB | state, MiB | a loss, s |
|---|--:|--:|--:|--:|--:|--:|
| 8502, 1 | 9.5 / 8.2 | 6.6 / 5.4 | 1.8 / 1.9 | 4324 / 4034 | 2301 / 2164 | |
| 8505, 1 | 8.2 / 6.9 | 5.4 / 4.7 | 1.8 / 1.5 | 4355 / 4014 | 2287 / 2106 | |
| 8501, 1, an earlier build | 14.0 / 15.2 | 9.7 / 11.0 | 2.7 / 3.0 | 7166 / 6729 | 3918 / 3208 | 6.4 / 5.1 |
| 8503, 2 | 18.7 / 12.1 | 14.1 / 9.9 | 3.5 / 1.2 | 3747 / 2484 | 2298 / 2361 | 9.9 / 7.4 |
| 8502, 4 | 13.5 / 8.7 | 10.6 / 6.7 | 1.8 / 1.0 | 1718 / 1203 | 2312 / 2172 | |
| 8505, 4 | 11.4 / 7.9 | 8.6 / 6.2 | 1.8 / 0.9 | 1697 / 1174 | 2291 / 2110 | |
| 8503, 4 | 18.3 / 14.0 | 15.1 / 11.5 | 1.8 / 1.4 | 1909 / 1822 | 2308 / 2371 | 7.0 / 3.7 |
| 8503, 1, on a local Ceph, that earlier build | 6.0 / 9.2 | 2.0 / 2.2 | 3.4 / 3.6 | 2651 / 2514 | | |
| the same, 4 | 7.8 / 13.4 | 3.8 / 7.6 | 3.5 / 3.4 | 909 / 853 | | |

Several machines were foretold too slow, so a rank with peers now pays a quarter more for a plastic event, and not nine tenths. On S3 the launch now counts for 2 s.
Processes of one host share a disk and notice a killed peer within a second, so their saves and losses are cheaper than `plan` says of real machines.

### Measured again

These are fresh seeds, with both changes, on a quiet EPYC with AVX2. Each is one run, and all were made before the prices of the next section. The lost machine was killed.

| seed, machines | run, s | steps, s | a save, s | a rank, MiB | state, MiB | a loss, s |
|---|--:|--:|--:|--:|--:|--:|
| 9101, 1 | 7.2 / 7.6 | 4.9 / 5.1 | 1.8 / 1.9 | 5240 / 5028 | 2288 / 2157 | 2.9 / 2.1 |
| 9101, 2 | 12.2 / 8.3 | 8.2 / 5.5 | 3.4 / 2.3 | 2791 / 2593 | 2291 / 2161 | 6.6 / 3.5 |
| 9101, 4 | 8.6 / 6.9 | 6.2 / 5.5 | 1.8 / 0.9 | 1966 / 1442 | 2296 / 2167 | 4.2 / 2.9 |
| 9102, 1 | 6.2 / 5.1 | 3.9 / 3.2 | 1.8 / 1.4 | 4315 / 3999 | 2287 / 2224 | |
| 9102, 4 | 6.5 / 5.1 | 4.2 / 3.6 | 1.8 / 0.9 | 1298 / 1194 | 2290 / 2226 | |
| 9102, 8 | 6.7 / 6.1 | 4.4 / 4.4 | 1.8 / 1.1 | 920 / 743 | 2294 / 2231 | |
| 9104, 1, on a local Ceph | 7.8 / 9.0 | 2.5 / 2.6 | 3.0 / 3.2 | 2805 / 2765 | | 1.6 / 0.7 |
| the same, 4 | 8.4 / 8.7 | 3.1 / 3.8 | 3.0 / 3.0 | 950 / 907 | | 2.8 / 1.3 |
| [103597 with 4 million neurons, on 32 real machines](the-whole-target.md) | **146 / 265** | 113 / 203 | 30 / 55 | 3900 / 4400 | 46400 / 47900 | **7 / 25** |

On one host a run is foretold within 0.87 to 1.47, and its state within 1.06. Three of five losses are foretold over 1.5 times too dear. But a killed process is missed at once, where `plan` counts 2 s, and
the first run on a new Ceph is slow to launch. So `--loss` now freezes the machine.

**The real cluster is outside the factor of 1.5.** Its ranks computed for 65 s and waited for 133, mostly for machines whose hosts took 20 to 50% of their time. Its loss came at 80% of the run, where `plan` assumes half.
`plan` was asked on another, busy machine, and cannot see those hosts. We did not fit the waits to that one cloud, since they also decide the plan.

## Stored rows, from whole runs

The default stored the synapses of `family.py 773613 --plain` and took 8.0 s, where drawing took 5.9. The fits above time one block, and disagreed. So we timed whole runs of seeds 773603 to 773622 in each mode,
once each, on 32 threads with AVX2. Storing all was quicker on 8 of the 20, by at most a quarter, and the old estimate favoured it on 17. **Even the better mode of each seed is only 1.08 times as fast as the default was,** in the geometric mean.

| ns for a stored row's lookup, an event's reading, its buffer, and a visit | 773613, s | 773620, which should store, s | all 20, against the old prices |
|---|--:|--:|--:|
| 30, 0.55, 2, 0, the old ones | 8.0 | 6.6 | 1 |
| 51, 1.1, 3, 0 | 8.1 | 6.8 | 1.02 |
| 60, 1.4, 4, 150 | 5.4 | 7.4 | 1.04 |

The last gave up too much on long rows, which are cheap to read. **We took 60, 0.16 for each byte, 3.5 and 150.** They were chosen on the same 20 seeds, by what `plan` would store of each, which is still half of 773613.
Prices for the lookup and the bytes alone left over 90% of that seed stored. The drawn prices stay, and with them the measure of a machine's speed. The margin that had doubled a lookup's price on clusters is gone.

**The balancer's tests are no steadier.** All pass with their own noise. With 24 seeds of it (`balancer_seeds.py`) they failed 9 times before, and fail 16 times now. Most miss their bounds by a few percent. But on four seeds the plan after a machine's return
leaves one idle, and on three the chase of a jumping hot spot loses 13 to 27%. We guessed that a drawn piece's fixed cost was to blame, which follows the stored lookup and so had doubled. Halving it gave 20 failures, so that was not taken.

**These prices were taken back.** They did not mend seed 773613, and were never timed against the old ones. The balancer's tests failed more often with them, and the least share of
stored synapses in `every_configuration_runs_a_large_network_alike` had been lowered from 30% to 20% to fit them. It is 30% again.
