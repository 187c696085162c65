# Three versions, NEST and Brian 2

**Result.** Against 7a0b10e0, networks that learn are 4.9 times as fast, and static ones 1.4 times. The aims were 6 and 2, so both are missed. `bursts.toml` has become 13% slower.

| | aim | measured | |
|---|--:|--:|---|
| the learning family, six seeds | 6 | 4.9 (4.4 to 5.5) | missed |
| `hpc-benchmark.toml`, three seeds | 2 | 1.5 to 1.9, and 2.45 at three times its size | missed at its own size |
| learning, against NEST | 30 | 9.0, or 18 without our save. On NEST's benchmark 3.1, with the save | missed |
| the plain family, 16 seeds | 2, and none slower | 1.40 (1.08 to 1.77) | missed, but none is slower |
| halvard-full | 2 | 1.43 | missed |
| the macaque's ground state | 2 | 1.22 | missed |
| the sheet | 2 | 3.0 | met |
| AdEx | 2 | 2.6 to 3.1 | met |

**Method.** Four fresh virtual machines, each with 32 cores of an AMD EPYC (Zen 3, AVX2), ran nothing else of ours. Release builds took turns with default options, by `python -m tools.benchmarks.compare OLD NEW`.
A time is in seconds from launch to exit, and a gain is the ratio of the medians. A build's repeats of one seed had the same digest of spikes. Weights were not compared.
The versions draw different networks from a seed, so between them only the rates are compared. In these tables they agree within about 3%, but for the small, swinging network of `hpc-benchmark.toml`.
The runs beside NEST and Brian 2 are all in `docs/measurements.toml`. No machine had AVX-512, so tables that had come from a Zen 5 now show longer times.

## Networks that learn

The family's networks have 100,000 neurons, half the default, and ran for 3 s. The new build was cdfb434c for them, and 36ac7ebd for the benchmark.

| | 7a0b10e0 | new | gain | MiB, old and new |
|---|---|---|--:|---|
| seed 822613 | 22.7, 20.7, 23.1 | 5.19, 4.38, 3.80 | 5.18 | 4,725, 2,817 |
| 106252 | 20.7, 25.7, 20.8 | 4.89, 4.40, 4.63 | 4.50 | 4,556, 2,858 |
| 152633 | 16.5, 15.9, 17.1 | 3.48, 3.23, 3.47 | 4.77 | 3,758, 2,212 |
| 598626 | 18.7, 18.6, 20.0 | 3.29, 3.84, 3.62 | 5.17 | 4,088, 2,327 |
| 302228 | 16.7, 13.4, 13.9 | 3.17, 3.14, 3.39 | 4.37 | 3,853, 2,204 |
| 858905 | 19.9, 19.7, 18.3 | 3.56, 3.39, 3.63 | 5.53 | 4,682, 2,883 |
| the benchmark, 0.3 s, seed 30256 (11 and 15 Hz) | 1.52, 1.53, 1.60 | 0.98, 1.05, 0.99 | 1.54 | 1,449, 1,358 |
| 25689 (9 and 12 Hz) | 1.50, 1.58, 1.59 | 0.81, 0.83, 0.89 | 1.89 | 1,450, 1,285 |
| 27232 (10 Hz) | 1.61, 1.48, 1.47 | 0.88, 0.85, 0.84 | 1.73 | 1,455, 1,338 |
| three times its size, 1 s (8.2 and 8.8 Hz) | 7.50, 7.86, 7.86 | 3.21, 3.26, 3.20 | 2.45 | 4,611, 3,101 |

Building and saving take about 1.1 s of such a run of the family, so longer runs should gain more. We did not time one.

## Static networks

The new build is f5165145. The plain family ran for 5 s.

| | 7a0b10e0 | new |
|---|---|---|
| seed 757794 | 8.15, 8.36, 8.18 | 5.23, 5.25, 5.11 |
| 58500 | 1.22, 1.30, 1.30 | 1.09, 1.01, 1.03 |
| 74969 | 2.43, 2.52, 2.51 | 1.62, 1.64, 1.63 |
| 254556 | 3.81, 3.60, 3.62 | 2.72, 2.71, 2.88 |
| 447043 | 2.15, 2.20, 2.17 | 1.25, 1.22, 1.22 |
| 87114 | 1.66, 1.69, 1.65 | 1.19, 1.21, 1.20 |
| 928530 | 6.53, 6.51, 6.82 | 4.26, 4.20, 4.13 |
| 814152 | 1.47, 1.35, 1.30 | 1.26, 1.24, 1.25 |
| 572162 | 4.31, 4.24, 4.22 | 2.49, 2.40, 2.35 |
| 952174 | 2.80, 2.83, 2.82 | 2.06, 2.09, 2.10 |
| 738528 | 3.39, 3.36, 3.53 | 2.37, 2.22, 2.36 |
| 968396 | 1.68, 1.73, 1.68 | 1.43, 1.45, 1.38 |
| 545295 | 1.91, 1.92, 1.87 | 1.19, 1.16, 1.15 |
| 170468 | 2.10, 2.06, 2.13 | 1.54, 1.64, 1.48 |
| 338266 | 1.36, 1.42, 1.38 | 1.22, 1.17, 1.17 |
| 746858 | 1.51, 1.32, 1.31 | 0.98, 1.11, 1.09 |
| the sheet, 1 s, in 3.3 and 6.1 GiB | 21.1, 19.7, 19.8 | 7.34, 6.54, 6.64 |
| AdEx, 5 s | 4.32, 4.27, 4.16 | 1.42, 1.33, 1.37 |
| AdEx at `--scale 10`, 0.5 s | 2.97, 2.93, 2.90 | 1.14, 1.11, 1.14 |
| halvard-full, 0.3 s, three seeds, by the runs' own clocks | 22.6, 22.3, 23.8 | 15.8, 15.5, 16.1 |

## Against the first version

| | 2dd8353 | 7a0b10e0 | f5165145 | gain over the first | MiB, first and new |
|---|---|---|---|--:|---|
| brunel, 3 s | 0.37, 0.37, 0.37 | 0.35, 0.33, 0.34 | 0.31, 0.30, 0.27 | 1.24 | 93, 72 |
| bursts, 3 s | 1.02, 0.97, 1.02 | **0.78, 0.83, 0.80** | 0.92, 0.85, 0.90 | 1.14 | 533, 379 |
| sparse, 3 s | 0.80, 0.84, 0.83 | 0.71, 0.68, 0.68 | 0.46, 0.44, 0.47 | 1.78 | 66, 52 |
| dense, 3 s | 2.48, 2.55, 2.56 | 2.79, 2.90, 2.91 | 2.11, 2.15, 2.17 | 1.19 | 4,189, 615 |
| microcircuit, 3 s | 1.28, 1.24, 1.25 | 1.53, 1.61, 1.49 | 1.27, 1.23, 1.23 | 1.02 | 1,025, 119 |
| halvard-small, 3 s | 1.50, 1.53, 1.51 | 1.79, 1.68, 1.84 | 1.13, 1.16, 1.13 | 1.34 | 1,411, 238 |
| the macaque's ground state, 0.3 s | 13.2, 13.9, 12.5 | 11.4, 10.8, 10.6 | 9.64, 8.14, 8.87 | 1.49 | 5,750, 1,033 |
| halvard-medium, 1 s † | 23.4, 26.4, 18.0 | | 7.51, 10.8, 8.60 | 2.72 | 1,934, 1,005 |
| halvard-full, 0.3 s † | 51.1, 50.1, 50.8 | | 23.9, 19.2, 19.1 | 2.65 | 16,187, 4,966 |

† On a busy host, with a build shortly after cdfb434c.

The microcircuit is only as fast as it was at first, in a ninth of the memory. We have not profiled the loss on `bursts.toml`. Over 1 s, cdfb434c was level with 7a0b10e0 there, and gained 1.07 to 2.05 on eight other small examples.

## Kept states, signals, a synapse's variables and replay

`python -m tools.benchmarks.looking_back` times them on a ring of areas whose synapses have four variables. The build was shortly after cdfb434c. Each cell has the medians of three runs, for the command and then for Python.

| seconds | 2 areas, 0.4M synapses, 1 s | 32 areas, 26M, 4 s | 254 areas, 1M, 10 s |
|---|---|---|---|
| a plain run | 0.13, 0.14 | 5.5, 5.3 (3.8 to 6.3, on a busy host) | 1.5, 1.5 |
| with five kept states | 0.15, 0.16 | 6.5, 7.1 | 1.6, 1.6 |
| with rates and LFP | 0.20, 0.22 | 4.0, 3.9 | 2.3, 2.4 |
| with a variable of 1,200 synapses an area, every 10 ms | 0.16, 0.17 | 4.0, 3.9 | 7.1, 7.1 (305M samples) |
| with its histogram | 0.15, 0.16 | 4.5, 4.6 | 1.5, 1.5 |
| read the LFP | 0.009, 0.005 | 0.04, 0.02 | 0.60, 0.43 |
| export BOLD as Parquet | 0.01, 0.03 | 0.03, 0.05 | 0.17, 0.21 |
| export all as NWB | 0.02, 0.04 | 0.59, 0.62 | 1.1, 1.1 |
| read one projection's traces | 0.04, 0.02 | 0.12, 0.08 | 0.33, 0.20 |
| export a variable of all synapses | 0.12, 0.16 | **5.4, 5.5** | 0.62, 0.67 |
| replay the last 100 ms of ten neurons | 0.03, 0.03 | 0.09, 0.08 | 0.29, 0.27 |
| the same from a kept state | 0.03, 0.02 | 0.05, 0.04 | 0.21, 0.19 |
| replay a whole area | 0.09, 0.07 | 0.42, 0.30 | 0.28, 0.25 |
| fork from a kept state, for 10 ms | 0.12, 0.13 | **2.9, 2.8** | 0.93, 0.95 |

Two gaps are left, since neither has a small remedy:

- **An export of synapses writes 5 million a second.** One thread encodes Parquet, which is about half of the time. Projections are made one after the other, so small ones use one core too. Row groups could be made and encoded side by side.
- **A fork loads such synapses slowly.** On 8 busy cores, 400 MB took 1.7 to 2.7 s to the first step, against 0.4 s for a fresh build. Clearing fresh pages leads its profile.

**Narrowing the saved doubles** costs 2 to 6% of a save on a local disk, which is within the runs' scatter. These are the seconds of the commit, for two learning networks of 200,000 neurons, beside a build that skips it.

| seed | narrowed | not |
|---|---|---|
| 17763 | 1.49, 1.36, 1.34, 1.42, 1.37 | 1.30, 1.27, 1.34, 1.37, 1.40 |
| 11735 | 1.66, 1.52, 1.71, 1.56, 1.65 | 1.51, 1.56, 1.46, 1.60, 1.57 |

## Runs that are left out, and figures that are not renewed

- The benchmark at `--scale 3` for 2 s seemed to gain 5.4 times. But 7a0b10e0's network had run away to 49 Hz, and the new one stayed at 11.
- Two rounds met a busy host, on which one build's repeats differed by a factor of two or three, and were made again. The benchmark had gained 1.3 in the first. In the other, the six small models had gained 0.82 to 1.54 over 2dd8353.
- NEST with jemalloc did not finish 0.2 s of the sheet within our limit of 450 s, so its old row stays.
- The moving hot spot on 32 processes was cut off by the same limit, after about 260 s for its nine runs. Its row is deleted.
- The table of what a failure costs timed a rollback of all machines, which a single loss no longer causes. It is deleted.
- The networks of 6 million neurons on 32 machines, and the mesocircuit's rates, keep their old commits.
