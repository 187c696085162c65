# A verdict of the rate limit follows from the spikes and the options of whoever asks

**Decision.** A launch or a script judges whole stretches of its own length, from its own last calming on, however the store came by those steps.
The log gives bounds for the spikes of any stretch. Only a verdict that lies between the bounds has them counted again: from the recorded spikes, or else by computing the steps again.

**The problem.** Three wrong answers had one cause. The judge took the stretches from the epochs in the log, and the start of the count from its changes.

- A launch that added a `rate_limit` or changed `--window` [overlooked the earlier spikes of its stretch](bugs/a-new-limit-overlooked-the-earlier-spikes-of-its-stretch.md).
- A script [got the verdicts of the window, and of the calming, of whichever script had filled its store](bugs/a-script-got-the-verdicts-of-another.md).

All three need a run's totals by population at a step where no commit ends. `--window` can be any number of steps, so any step of the past may become such a border.

**The options.** Sizes are for each biological second, with steps of 0.1 ms. Those of counts are of Poisson numbers at the microcircuit's rates, a byte each and compressed with zlib.
For comparison, a commit of that model has 1.2 kB, and its recorded spikes at a scale of 0.05 have 28 kB.

| option | size | verdict |
|---|--:|---|
| counts for each step, in each commit | 33 kB for the microcircuit, and 1 MB for 32 such areas | The log grows 7 to 27 times, for every run |
| the same in the parts with spikes, for unrecorded populations only | as much, but outside the log | Exact and quick. But each run that records little would write parts for a verdict that it never needs, and `verify`, repairs, forks and trimming would have to know a new section |
| count from the first commit that ends within the stretch, or charge it with the whole commit | none | The clock decides where commits end, and would then decide whether a run fails. **As a lower and an upper bound** they are sound, and that is built |
| read the recorded spikes | none | **Built,** for what the bounds leave open. An earlier attempt read them at every such launch, within the time limit for opening a store, and needed a cap |
| compute the steps again | none | **Built,** for unrecorded spikes. It was once set aside because the state before the border is deleted. But a run is a function of its log, so the start always does |
| counts of the last two stretches of 500 ms, also without a limit | about 20 bytes for each population and commit | **Built.** A limit that is added without `--window`, which is the usual case, then needs only the log |

The last is needed because the bounds alone are too wide. A small model commits tens of biological seconds at once, and all their spikes in one stretch would pass any sensible limit.

**How a launch counts again.** An open verdict ends a machine's part as a runaway does, at the same commit on all machines. It then opens the store again, counts, and fails or goes on. So the protocol has no new state, and no step is committed past an open verdict.
Counting at the launch in any case would be simpler, but would make most launches with a new `--window` compute their whole run again.

**What it costs.**

- A launch with another `--window`, whose unrecorded spikes are near its limit, computes the run again on each machine, from the nearest kept state. It says so. That needs the network to fit on one machine, and is refused otherwise.
- Ranks under MPI cannot be started twice. If a verdict is left open in mid-run, the job ends with an error, and the same command goes on.
- A run of earlier numerics cannot be computed again, and is judged by the lower bound. So is a finished run that a sweep only looks at. Neither is taken further.

The rewrite left one map from steps to totals in the place of tallies, their windows and the rules for when the count begins anew.

**Tests.** `tests/package/test_rate_rules.py`. Its last test gives one store to scripts with drawn limits, windows and calls, and holds each to what it gets from an empty store.
