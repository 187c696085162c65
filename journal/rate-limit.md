# The rate limit looks back over short windows

**Decision.** The rate limit is judged over at least a full window and `1 / rate_limit`. A shorter window is taken together with those
before it. Both ends of that time are [multiples of the window](bugs/the-rate-limit-followed-the-clock.md), or the ends of the run.
With a large state, [a commit no longer ends each such stretch](rate-limit-without-saves.md).

**The problem.** `rate_limit` divided a window's spikes by its length. A neuron that fires at 63 Hz was reported at
10,000 Hz, and the run failed, because its first spike fell into a last window of one step. The first window after a
resume or a fork can be as short, and so can any window with a small `--window`.

**The options.** Only the last was built.

1. *Skip short windows.* A run that is shorter than its window would never be checked, and a small model's default
   window is 500 ms.
2. *Divide by the full window's length.* No false alarm, but a short run could pass the limit many times over
   unnoticed, and the message would give a rate that nobody had.
3. *Take short windows together with those before them,* until they last a full window and `1 / rate_limit`. The log's
   running totals make that one subtraction. A run that is younger than that is judged on what it has, but only if a
   population has fired more than once a neuron. Over `1 / rate_limit` or more, that follows from the rate anyway.

The price: a limit below one spike a window, such as 1 Hz with windows of 100 ms, is now judged over a longer time,
so a run that is only a little too fast stops some windows later.
