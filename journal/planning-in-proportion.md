# Planning in proportion to the model and the machines

**Decision.** Whatever takes a pass over the model is worked out once for the model, and not for each rank. A plan's memory is first checked by a quick bound. A group is tried in the 32 roomiest bins or pools, and not in all.

**The problem.** `plan` took 11 s for 100 million neurons on 1,000 machines, and gave no answer in 500 s for a billion on 16,000. A launch makes the same plan, and on 32 machines that was a twentieth of the long target.
The aims were 5 s and a minute.

**The limit.** Reading and checking the model takes 1 s and 5 s. A plan has to price each projection once for each set of rates, and to look at each rank once, which is well under a second for either.

## The result

Seconds on 4 cores of a busy host, from single runs, for machines of 8 threads and 32 GiB. The models are `examples/halvard.py` with 400 and 4,000 areas, and the two targets. "Measured" means that the machines have measured delays, as in a launch on a noisy network.

| | before | tables once, and packing by an index | and the quick bound, and pools without copies |
|---|--:|--:|--:|
| 100 million on 1,000: the plan, and the whole command | 5.0, 13.7 | 3.9, 10.2 | **0.4, 2.8** |
| the same, measured: the plan | | over 60 | 5.7 |
| a billion on 16,000: the plan, and the whole command | | 36, over 60 | **4.5, 22** |
| the long target on 32, measured: the plan | 0.85 to 0.93 | 0.70 | **0.15** |
| the large target on 32, measured: the plan | 1.1 to 1.2 | 1.2 | 1.1 |

Wherever two builds gave a plan, it was the same to the last bit.

## Where the time went

We expected the search, which looked at every machine for every group. **That guess was wrong: over nine tenths went on the memory of the ranks.** It came in three layers, each hidden by the last.

1. For each rank, the size of its state was worked out from all projections of the model. So were the projections onto each population, and the rank's neurons from all segments of the plan. `ModelSizes` and `PlanNeeds` now hold those.
2. `Network::memory_steps` looks like a field, and passes over all projections. It was three quarters of what was left for 16,000 machines. A rank's own loop called it too, in every round, which took 13% of a rank's time with 1,000 small projections.
3. The engine's estimate of its memory cuts the rank's neurons among its threads just as a run would, in 5 ms. A search asks about 5 to 50 plans.

| for the third | |
|---|---|
| Search without regard to memory, and check only the result | Quick when all fits, but it can choose another plan than before. Not built |
| Remember each rank's answer | Most plans of a search differ in most ranks. Not built |
| **A bound:** no thread's share takes more than the whole rank would on one thread | Exact wherever it says that a plan fits. Only the machines that it leaves in doubt are counted in full. Built, with a test on random models |

The packers keep their bins in the order of their room. With up to 32 bins they try all, and so give the plans that they gave before.

## What is left

- **A tight memory.** The bound helps only if a machine has room for its ranks as many times over as they have threads. With 400 MiB a machine the plan for 1,000 took over 40 s, since filling the machines one by one asks about each some tens of times. That is linear, and `plan` says what it is doing.
- **`--placement interleaved`** gives each rank a piece of every population, so its time is the product of the two: 161 s on 4 busy cores, or 311 s of CPU, for 800 populations on 1,000 machines.
  A profile had 44% in describing each projection again for each rank, and 16% in pricing pieces. A plan's ranks now share those descriptions, and a piece's price is looked up within its population.
  Together that took 200 populations on 250 machines from 22 s of CPU to 9.3 s (a debug build, two runs each), with the same figures. The two changes were not timed apart.
  **It is still the product.** A piece's price jumps where it cuts a tile, so no sum over populations gives the same cuts. And the ranks' pieces differ by a neuron here and there, so no rank's memory stands for another's.
  A smooth price and a sample of the ranks would end that, but would change the plans and the memory that `plan` names. Not built.
- **The large target's plan** is mostly the playing of its ties through 8 phases. That is half a percent of its run.
- **Checking a model** compiles a synapse's equations again for each projection. That takes 0.6 s for the long target, which is now four times its plan.
