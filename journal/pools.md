# Pools of a few machines, and a forecast that plays the waiting through

**Decision.** A [lasting plan](plans-that-last.md) divides the machines into pools. Areas that are hot at different times share one, and only its machines are tied by their short delays.
The width is chosen by playing 500 steps of each phase through, with stalls, spells of slowness and varying latency. Stored state moves only for what has lasted, and machines that are known to stall stand by.
Its rules for such machines have since been replaced by [one rule for a machine that holds the others up](machines-that-hold-the-others-up.md).

**The problem.** Layers over all machines were even in every phase, and [lost on 8 real machines](a-quarter-of-the-target.md). Each round waited for the slowest message of all. The formula for waiting had the two kinds of plan nearly tied,
and it priced a chain of neighbours like a group in which all are tied to all.

| option | |
|---|---|
| a better formula | It would need a case for chains, for pools of several widths, and for the heirs of a loss |
| merging groups two at a time | Its time grows with the cube of the groups |
| **first fit into pools of each width, judged by a simulation** | About 100 layouts in 0.5 to 1.3 s for 32 machines |

Forecast seconds of the steps, for 4 million neurons on 32 machines that are 3 ms apart. These were made before the spells were deepened.

| seed | all tied | the best pools | their widths |
|---|--:|--:|---|
| 4101 | 209 | 159 | 6 and 7 |
| 4102 | 122 | 116 | 15 and 16 |
| 4103 | 208 | 168 | 1 to 8 |

The simulation gave 127 s for the 8 tied machines that had taken 134, before anything was fitted. For seed 5305 on 32 real machines it gave 130 s, and the steps took 174. With spells in which a shared host takes up to 60% of a machine's speed it gives 155.
**That is a fit to one run,** and other sets of machines took 190 to 220 s. No real run has compared pools with all 32 tied.

**Thin rows** cost nothing more until a rank has under 8,192 neurons of a population, since no block is larger anyway. Below that each rank pays for looking up all spikes, which the pools count.

## The first real run moved everything

After 10 s of timings the balancer took a fresh layout. It sent 54 GB, stood still for 66 s, and was no quicker. Four things were wrong.

- Its challenger was a layout for the present phase alone, which always wins. Now it is the lasting plan, and stays the same for as long as it is ahead.
- Stolen time wanders among the machines every 20 s or so. A challenger must now have saved 2.5 times the build.
- Bytes were priced at 250 MB/s, and the slowest links carried 30 to 45. The price is now 100 kB a round trip.
- The bound on uneven state counted a machine's measured speed, so noise alone could break it. It counts cores now, and is looser once a run has begun.

## Stragglers

In each set of 32 machines three or four lost 15 to 33% to their hosts throughout. They computed for twice the median's time with less work, since a stall is not shorter for a smaller share.
In one trace, the slowest engine of each 20 steps summed to 93 s of 130. Without the three that looked worst at first it is 80 s, and each further one gains a second.

| remedy | |
|---|---|
| empty such a machine after 16 s of evidence | Built. Fed that trace, it names the right machines after 17 to 22 s, but mostly declines: a pool of 2 becomes one of 5, and that and 12 s for the move eat the gain. It is for longer runs |
| leave it out of the first plan, by the steal that `/proc/stat` has counted since the boot | Built. It costs nothing, but a machine that has hardly run shows nothing |

With four machines left out from the start, a biological second of seed 5305 took 13 to 14 s, where other sets of machines had taken 17 to 22. That is one run, without a control.

## The second real run moved too

After 75 s the challenger emptied one slow machine onto three that stood by. A loss fell into that handover, and the run took about 300 s where it had been on course for 195. So the forecast had lost twice of two times.
Stored state now moves only if one machine has computed for 90% of the last 16 to 40 s. That is measured, and in three real traces the greatest such share was 56 to 73%. The forecast must also gain 15%, and a machine that stands by for being slow is not called back.
Emptying a straggler must promise ten times its cost. **This rule has not run on real machines.**
