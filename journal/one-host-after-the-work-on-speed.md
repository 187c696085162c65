# One host after the work on speed

Two checks that the work on speed up to 3d46202d made nothing slower. Eight of nine cases became quicker or stayed as they were. One took 1.13 times as long, which three runs cannot tell from noise.
**In every case, all six runs had the same digest of their spikes.**

The host had 32 virtual cores of an AMD EPYC, and ran nothing else. Its hardware had other tenants. The two commits took turns, three runs each, with a fresh store each time.
The tables list every run in order. A ratio is the median of 3d46202d over that of the older commit, so less than 1 is quicker.

Nobody had tuned on these seeds. The Halvard models are those in `examples/`. The scripts `learning.py` (areas with STDP), `memory.py` (regions with a user's own rule) and `family.py` (ordinary networks) are not in the repository:
`examples/family.py` is a relative, which makes other networks of the same seeds.

## Learning on 16 test hosts

On a busy host, 997cd109 had seemed to take 1.3 times as long as 3e61681d. On this quiet one, 3d46202d is not slower than 3e61681d. Neither 997cd109 nor a busy host was timed in this check.

A test host is a network namespace with two of the cores. No delay was added to its packets. Each ran `ranvier run model.json --out store --duration 2000 --machines 16 --memory 6GiB --address $ADDRESS`, with 200,000 neurons.

| model | seconds | 3e61681d | 3d46202d | ratio |
|---|---|--:|--:|--:|
| `learning.py 738291` | in all | 11.95, 12.37, 11.69 | 8.96, 10.63, 9.52 | 0.80 |
| | for a biological second | 4.72, 5.06, 4.71 | 3.65, 4.37, 3.83 | 0.81 |
| `learning.py 264853` | in all | 8.80, 9.95, 7.51 | 9.27, 8.07, 6.91 | 0.92 |
| | for a biological second | 3.42, 3.87, 2.86 | 2.81, 3.11, 2.71 | 0.82 |

The gain is in delivering and exchanging spikes. With the second seed the ranges of the whole times overlap, and the work was spread less evenly: the busiest rank had 1.24 to 1.33 times the mean, against 1.08 to 1.10.
The run of 9.27 s spent 2.67 s on building, where the other two spent 0.91 and 0.62. All 16 machines worked, except in the run of 8.07 s, in which four stood by.

## Whole runs

These are seconds from the command's start to its end, on all 32 cores.

| model | biological time | 997cd109 | 3d46202d | ratio |
|---|--:|--:|--:|--:|
| `learning.py 471906`, 300,000 neurons | 2 s | 9.56, 8.60, 7.88 | 7.70, 7.24, 7.01 | 0.84 |
| `learning.py 652417`, 20,000 neurons | 2 s | 1.04, 1.06, 0.98 | 0.96, 0.90, 0.89 | 0.87 |
| `memory.py 389154`, 16 regions | 4 s | 3.63, 3.96, 3.37 | 3.30, 3.20, 3.01 | 0.88 |
| `family.py 915372`, 1,000,000 neurons with 87 inputs each | 2 s | 1.68, 1.90, 1.67 | 2.07, 1.90, 1.72 | **1.13** |
| `halvard-full.json --seed 207643` | 200 ms | 13.63, 13.79, 12.97 | 13.85, 13.43, 12.60 | 0.99 |
| `halvard-small.json --seed 846120`, 512 ranks | 300 ms | 5.54, 6.35, 5.41 | 5.89, 4.61, 4.13 | 0.83 |
| the same, as 4 machines of 8 threads on loopback | 300 ms | 0.40, 0.41, 0.36 | 0.37, 0.34, 0.37 | 0.93 |

Only in the first three rows do the ranges not overlap. There, delivering became quicker, and so did the commits of the first and third.

**The slower case is not settled.** Its three pairs of runs have ratios of 1.23, 1.00 and 1.03. Updating and delivering both took longer, by a similar factor.
The run of 2.07 s belongs to the round of seven cases in which the virtual cores waited longest for real ones: 16 s in all, against 0.3 to 5 s in the others. That suggests noise, but only longer runs would show it.
