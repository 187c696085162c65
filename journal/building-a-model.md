# A change of a model is checked by itself

**Today.** Each call that changes a `Model` checks a small model of its own: stand-ins for the populations that it touches, and for `set` only the
neurons that it changes and one other. If that fails, the whole is checked, so the message names the true place. What only the whole can show,
such as weights too far apart to be summed, is left to the check before each run.

## The problem

`set` checked the whole tree, through JSON in both directions, and `stimulate` sent a population's positions each time. A list was sorted and
encoded by one thread. `tools/benchmarks/building.py`, in seconds, on a busy host with 32 cores:

| | 7a0b10e0 | now |
|---|--:|--:|
| 3,000 `stimulate`, `iaf_psc_exp` | 1.1 | 0.5 |
| the same with positions and an array by neuron | 311 | 0.6 |
| the same, `aeif_cond_exp` | 6.7 | 1.9 |
| `connect` of 15 million edges | 6.5 | 0.8 |
| 10,000 `connect` | 1.5 | 0.8 |
| 100 `set` beside those: of a population, by its path, of a weight | 17, 21, 22 | 0.01 each |
| 3,000 `set` of one neuron among 100,000 | 0.54 | 0.37 |

## What was chosen

- **Values by neuron are NumPy arrays in the tree** (`ByNeuron`), changed in place. Copying on each change would be simpler, but a closed loop would then pay for
  the whole population in each step.
- **Lists are sorted and encoded by up to 16 threads,** and their neurons stored as differences in place of dictionaries, which never paid for
  sources. The pool ends with the call, since rayon's global one hangs in a process that Python forks later. The scan that each launch makes is parallel too.
- **The latest 128 compiled neuron models are kept.** Compiling took four fifths of each check of an AdEx population. The rest is parsing its equations, and JSON.
- **A native model that Python edits through calls** was not built. It would make every change cheap, but PyNN, SONATA and the sweeps all read and write the tree.

## Parts as keys

A part hashes by its population's name alone. A region follows its model, and equals a list of the same neurons, so nothing else is common to all equal
parts at all sizes. The cost is that a dictionary of n parts of one population takes n² comparisons to fill, which shows from about a thousand on.
Comparing parts by how they were chosen would avoid that, but then `E[:100] == E` would be false for 100 neurons.

## Many paths in one `set`

Each override copies the model that it is applied to, so one `set` with a path for each of 1,000 and 4,000 populations took 0.67 and 19 s. The overrides of each
population or projection now go to that item alone: 0.10 and 0.45 s. Patterns, and thousands of `--set` on a command line, still take the old way.

Still quadratic: another *distribution* for each neuron of one population, in a loop. That takes 2.5 s for 1,000 and 49 s for 4,000, since each is an exception that
all later checks see. Plain numbers take 0.13 ms each.
