# Where the other simulator errs

**Where NEST, its PyNN backend or PointNet plainly errs, Ranvier keeps the right answer and warns at that call. Where NEST's answer is merely another, Ranvier gives it.**

| | against it |
|---|---|
| imitate the fault | It would take NEST's quadtree, Boost's unstable sort and the history of GSL's step sizes, to give users synapses that they did not ask for |
| refuse | Scripts that 997cd109 ran to the right answer would stop, and a turned mask has no other spelling. The refusals that `ranvier.nest` had stay, since neither answer is plainly right there, or the script can easily avoid the case |
| describe it in the manual | That was the bug: whoever compares the two simulators learns nothing at the call |

Each front's table is code, and a test holds the manual to it. For NEST and PyNN, another test runs each row on both simulators and insists that they differ. That corrected one row: NEST's backend begins an `IF_curr_delta` at -70 mV whatever it is given, and not only for -65.

## Suspicions that proved wrong

| | |
|---|---|
| PyNN: a stopped source ignores changes until `reset` | Only a change that acts wholly in the past. A current that is given a later `start` and `stop` goes on as with NEST. The manual's line is deleted |
| PyNN: rare delays below a step, and weights of the wrong sign, are drawn again | NEST's backend raises an error on such a draw. So every network that it runs has just the law that Ranvier draws from |
| PyNN: equal connectors with one generator give the same pairs | So they do with NEST's backend |
| PyNN: `w_max` has the wrong sign for an inhibitory conductance, by a test's comment | Learning agrees. Only a `set` can differ, and there NEST's backend raises an error. The random scripts now draw such synapses |
| NEST: `min_delay` beyond 4 million random delays | [It is a likely draw](bugs/nest-large-layers-were-only-sampled.md) |
| PyNN: 12 random scripts of an earlier search differed, and not all were explained | Those scripts were not kept, so they could not be traced. 600 of `tests/pynn/random_scripts.py` were run with the fixes of `tau_syn` and of half steps: 599 agreed to 10⁻⁴, and in one NEST's backend raised that error. They do not draw the rows of the table |

## What is left

- Which synapse `connections[3]` is, once a script has read the targets. The guarantees state that limit.
- A recorded `SpikeSourcePoisson` fires at most once in a step, which lowers the variance of its counts by its probability to fire. There is a warning only above 0.1. A fix needs several spikes of one source in a step, in the engine.
- Some differences of PyNN's backend are only listed: times off the grid, a current from time 0, values with units, and the sample of a `GIF_cond_exp` at its spike. So is a SONATA spike that is less than a millionth of a step late.
