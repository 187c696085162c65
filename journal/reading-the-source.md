# A synapse reads its source from a ring of recent values

**Decision.** An engine keeps a ring of the recent values of each variable that its synapses read in every step. A [pass](passes.md) gathers from it, as late as each synapse's delay says.
A value that only `on_pre` reads travels with its spike. A symmetric projection draws its mirror images again from the same random numbers. [How values travel between ranks](values-between-ranks.md) is another entry.

**The problem.** Five of nine published models that Ranvier could not run at all need a synapse that sees its source: gap junctions, graded synapses, exact NMDA, rate units and neural masses.

## The limit

Such synapses are a sparse matrix that is multiplied by a vector in every step. Each takes 12 bytes from memory, for its weight and its source, and one load from a random place.
A loop in C that does only that, with AVX-512's gather, gives the limit. All times here are from one Xeon with 2 MB of second cache a core, which was busy with other work.

| ns for a synapse and a step, one core | neurons × inputs | the limit | Ranvier | Brian's C++ mode | NEST |
|---|---|--:|--:|--:|--:|
| rate units | 2,000 × 200 | 0.7 | 1.3 | 4.2 | 32 |
| a large rate network | 20,000 × 500 | 1.6 | 2.9 | 4.8 | 72 |
| many junctions | 10,000 × 60 | 1.0 | 2.9 | 3.8 | |
| few junctions | 100,000 × 6 | 1.8 | 9.3 | 3.8 | |
| Hodgkin-Huxley neurons with junctions | 2,000 × 60 | | 2.6 | 5.8 | 66 |

The simulators' times include their neurons, and Ranvier's its last commit. NEST runs without waveform relaxation, and solves the neurons adaptively. `make bench-coupling` measures them again.
NEST's, and Brian's in the second row, are from single runs, and the others are means of two.

| s for a biological second, four cores | Ranvier | Brian | NEST |
|---|--:|--:|--:|
| rate units | 3.1, 3.4 | 39, 39 | 69, 71 |
| many junctions | 9.2, 9.8 | 50, 78 | |
| few junctions | 22, 37 | 50, 99 | |
| Hodgkin-Huxley neurons with junctions | 2.3, 2.4 | 12, 67 | 40, 40 |

The aim was twice the speed of both. It is met against NEST. Against Brian on one core it is met in two cases of five, and **with few junctions Ranvier takes 2.5 times as long**.
Brian gains nothing from more cores here. Against its time on one, four cores of Ranvier are 1.2 to 11 times as fast.

## What each change gains

| s for a biological second, one core, two runs | rate units | large | many junctions | few junctions |
|---|--:|--:|--:|--:|
| Synapses in rows by source, as spikes need them | 36, 37 | 1,324, 1,319 | 81, 75 | 143, 147 |
| In columns by target, eight targets side by side | 16, 17 | 676, 609 | 35, 35 | 122, 118 |
| With a vector gather, huge pages for the ring, and one call inlined | 9.7, 11 | 576, 588 | 32, 34 | 116, 107 |

The last three were timed only together. In the loop in C, the gather by itself saves 12 to 47%, and huge pages 10 to 23% in the large network and little elsewhere.
The gather is written in assembly, since the ring's cells are atomic and the intrinsic's loads are not.

## Models without coupling

A block tests two more options in each step. Three generated networks kept their digests. In eight pairs of runs of `vogels.toml`, the new build took 0.89 to 1.11 times as long as the old, and 1.02 times in the mean. That is within this host's noise.

## Which value a synapse sees

| option | |
|---|---|
| The value at the end of the source's step | A voltage that a script sets would reach the neighbours a step later than the neuron itself, so a junction would create charge. NEST does this |
| **The value at the beginning of the next step, with all that has been set** | It is Brian's. The value of the present step follows from the state and need not be saved. But it cannot leave its rank while an edit may still come |

`on_post` cannot read the source, because a synapse takes its target's spikes late, at a time that depends on the layout. A model copies the value in `update`.
For `on_pre`, a ring would cost something in every step. The payloads of short-term plasticity cost nothing between spikes, and a recovery already keeps them.

Blocks have no barrier. Each publishes how far it has written, and a reader waits for the slowest block of the source population, as it waits for spikes.

## Symmetric junctions

| option | |
|---|---|
| Send each synapse to its other end | It needs an exchange while building, and again in each recovery |
| Hash the unordered pair | It gives only pairwise rules, and tries each pair |
| **Draw the synapses from one's own neurons too, and turn them round** | It works for every rule, since each can draw the rows of given sources. A pairwise rule keeps only the draws from the lower number |

The price is a visit to all tiles of the population. With 5,000 neurons of its own, a rank took 1.4 to 3.9 s to build in a population of 1.5 million, and 55 s in one of 10 million.

## Junctions that are too strong

A junction's current stands still during a step, so a neuron moves by `dt*G/C` of the way to its neighbours' mean. By Gershgorin's theorem no mode overshoots up to a half, and none grows up to 1.
The limit is a half, since an overshoot can cross a threshold. The engine checks the real sums of its synapses, before the first step and after weights or capacitances are set. An estimate from the rule would miss the neuron with the most junctions.

## NEST

Without waveform relaxation, NEST's neuron sends a value when its step ends, and its own voltage goes on changing within the junction's current. `ranvier.nest` writes just that as equations, and gives NEST's rates to 10⁻⁹ and its voltages to 10⁻⁵.
The library's junctions converge on NEST's relaxed solution in first order: the mean error of three firing neurons is 0.055, 0.014 and 0.0034 mV at steps of 0.02, 0.005 and 0.00125 ms.

We had not expected that NEST loses the values in flight after any `Create` or `Connect`, and when a `Simulate` ends within a `min_delay`. The comparison found the first by chance. `ranvier.nest` refuses both.

## What still stands in the way

- **With few junctions, the work for each neuron counts.** A step passes over the neurons many times, in short arrays that have left the second cache: to step them, publish and read their values, and clear and add the sums. Together that is two fifths of the time, and the gather a quarter.
- **A junction's term goes through four columns,** where one fused loop would keep it in registers. Spreading the target's voltage and adding up the terms take a quarter of the time with many junctions.
- A weight that is the same for all synapses is stored and read for each, which is two thirds of their bytes.
- A ring has at least 65 steps, so that blocks and ranks can run ahead. A population that reads itself without delay on one rank would need only a few.
- Synapses with different delays are gathered one by one.
