# Measurements, with their aims and misses

**Decision.** The user's pages on speed are short, and hold only figures that help to plan a run. Those live in one file, `docs/measurements.toml`, from
which `make pages` writes the tables and draws the plots. A test fails if a page and that file disagree. Aims, commits and comparisons with our own past are kept here.

**The problem.** The three pages had grown into lab books: 370 lines, full of commit hashes and aims, with a column for an engine that no longer existed. The README copied
its figures from them by hand, and gave 104 to 111 s for a run that took 183 s on other machines of the same kind, whose round trips were 2 to 4 ms and not 1 to 2.

**Options.** Measuring while the docs are built would keep them fresh, but takes a quiet machine and a cluster. Templates that only the site fills in would leave the README and
the pages in the repository without numbers. So the tables are written into the pages, between two comments.

**The present figures** are explained in [Three versions, NEST and Brian 2](three-versions.md).

**The figures after the third design** were nearly all measured again, at 77a53db or later.

- **Compare them only within a table.** The README's earlier 0.29 s for the microcircuit came from an Intel Xeon. The same engine gave 0.35 to 0.66 s within an hour on one AMD machine, so the README now shows the range.
- **One earlier round of three runs is left out,** since other work shared the machine. Ranvier's ranges in it were 0.38 to 0.44 s for the microcircuit, 0.40 to 0.64 for halvard-small, 0.37 to 0.56 for bursts
  and 37 to 43 for halvard-full. NEST's microcircuit took up to 20 s.
- **Small models have become slower.** In turn on one quiet machine, five times each, the two versions took these seconds for a biological second, as medians with the worst in brackets.
  We put that down to [one kind of delay buffer](../one-delay-buffer.md) and to coarse shares. It is **a loss**, of 13 to 19% on three of the four.

  | | 3914ed5 | 5bf7e0a |
  |---|--:|--:|
  | microcircuit | 0.49 (0.64) | 0.58 (0.80) |
  | halvard-small | 0.53 (0.61) | 0.61 (0.65) |
  | bursts | 0.29 (0.31) | 0.32 (0.35) |
  | sparse | 0.25 (0.35) | 0.24 (0.29) |

- **Ten seconds of halvard-full on 32 machines** took 180 s undisturbed and 149 s with a machine destroyed after 70 s. The second had a fresh store, and that is all that we know to differ. The balancer let 24 to 31 of the machines work.
  3914ed5 took 104 to 183 s on other sets of machines, and was not run on this one. So this shows no gain, and cannot show a loss.
- **What we lost by a mistake.** Ceph was given a disk larger than its machine had, and died in the fourth of the random networks, seed 9301, which takes 148 s on the workstation. The runs on 4, 8 and 16 machines were lost with it.
  So the table of times by the number of machines is gone from the docs, and not kept with an older engine's figures. So are the column for 1,000 processes and the table for processors without AVX-512.
- Ranvier's side of the tables for space and plasticity is from efa835f, and NEST's from earlier days. The rates of the mesocircuit are from acb9e52.

These are the lab books, as they stood at 3914ed5:

- [One machine](one-machine.md): against NEST and the first engine, the large models, and the cost of commits
- [Many processes](many-processes.md): threads against ranks, a thousand of them, forecasts and memory
- [Many machines](many-machines.md): 16 to 256 cloud machines, and the loss of one
- [The first version on many machines](first-version.md)
