# The fronts and the readers are tested on both sides of each threshold of size

**Today:** `tools/simulators/thresholds.py` lists each size at which `ranvier.nest` or `ranvier.pynn` switches to other code, and the random comparisons run with three in four of them moved to a small script's scale.
A test fails if a front gets a limit that the list lacks. The readers' thresholds are constants in Rust, so `tests/results/test_sizes.py` makes runs that really pass them.

## The problem

`GetConnections(source=...)` gave wrong synapses for a rule of over 4 million. Hundreds of random scripts had agreed with NEST, but none had more than 46 neurons in a population.
Nearly all their synapses were therefore rows of a table, and the code for rules, for pieces and for long stretches had hardly run.

## The options

| option | time for a script | what it reaches |
|---|--:|---|
| scripts of real size | NEST alone needs seconds to list 4 million synapses, and some thresholds are 10⁸ or 10⁹ | the very code, for a few scripts |
| **move the constants** | 2 s | every pair of sides, as the seeds vary |
| delete the thresholds | | no: they keep a loop of `Connect` calls quick, and a large rule out of memory |

We moved the constants in Python. Making those in Rust settable would put a switch into the product only for tests, and real sizes are cheap there: the whole file takes about 15 s.

## What was found

- The fronts have 22 thresholds, and 7 limits that only refuse.
- With the constants moved, and a writer that also uses the other rules and selects by ends, 5 of the first 45 scripts without space failed before the fix of `GetConnections`. After it, about 550 of all three kinds passed. PyNN's passed at once.
- Twelve of 15 sheets differed from NEST by up to 4 × 10⁻⁵. A weight by a formula is exact in a table, and rounded to one part in 16,000 in a rule. The page on space said so, but the list of differences from NEST did not.
- The readers were right: 18 million spikes and 6 million samples of one window, a list of 4.4 million rows onto 2.2 million targets, a state of over 256 MiB that is read in place, and a replay with gaps on both sides of 512 neurons.
  The exports had such tests already.

An independent test found two more thresholds, `_SAMPLED_NODES` and `_PAIRS_SEARCHED`, whose names the list's pattern had missed. The first [hid a fault](differences-from-nest.md#an-independent-test). Now each plain number that a front names has to be in a list.

**A wrong guess:** we expected faults in the code that feeds generators in stretches, since each of its boundaries meets NEST's slices. It had none.
