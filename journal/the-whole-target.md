# The whole learning target, on real machines

## The first try

**The question,** written before the machines were borrowed. [Two machines in lock step](lock-step.md) lose 1.2 s a biological second, four about 2, and [eight](a-quarter-of-the-target.md) up to 7.
The target has 32, whose speeds differ by half, and a store of 16. Does its plan hold there, does the balancer's moving pay, and does the store's rate grow with its servers? Each depends on the
number of machines, so no smaller cluster can say. It is asked now, while the answer can still change the plan.

`learning.py 5305 --neurons 4000000` has 19 areas and lognormal delays. The machines were EPYCs with AVX-512, 1.2 to 4.2 ms apart. Each run was made once, and it all took 54 core-hours.

| | |
|---|---|
| default options | After 0.5 biological seconds the balancer moved nearly all neurons. Their 54 GB took 66 s, and the run was no quicker afterwards. We stopped it |
| `--no-replan`, and a machine destroyed at 70 s | **238.6 s:** 7 to build, 186 for the steps, and 45 for the save. Of the steps, 12 s went on the loss: 2 to notice it, and 10 to replay 3.7 biological seconds |

The ranks computed for 53 s and waited for 127. So the kernels are not the limit. The hosts took up to 45% of single machines' time, and which ones changed every 20 s or so. The balancer had believed 10 s of that.

Runs of 20 s without hot spots, one after the other, may point at the messages, or only at the hosts. A rank sent about four a step, and its tunnel took half a core.

| | s a biological second | of that in the engine, on one machine |
|---|--:|--:|
| as planned: each rank to each other, every 3 or 6 steps | 16.2 | 5.2 |
| the same with 4 threads | 16.0 | 6.0 |
| a batch only every 6 steps | 12.3 | 3.2 |
| `--exchange group` | 11.3 | 2.2 |
