# What the fixes since dba2d284 cost

Three runs of each commit in turn, on 32 cores of an AMD EPYC. The figures are the ranges of seconds for a biological second.

| model | dba2d284 | e23d05b6 |
|---|--:|--:|
| `learning.py 418207`, 60,000 neurons, 2 s | 1.76 to 2.03 | 1.84 to 1.87 |
| `family.py 418208`, 100,000 neurons, 3 s | 0.36 to 0.37 | 0.37 to 0.39 |
| `brunel.toml --duration 2000 --window 2 --threads 4` | 1.68 to 1.97 | 1.93 to 3.16 |

The last has 1,000 commits, each of which now also writes a copy of its record. Later fixes have not been timed together.
