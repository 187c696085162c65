# A target's decaying traces are computed again, and not kept for each step

**Decision.** A synapse sees its target a delay late, so a rule that reads the target's variables needs their last few hundred steps. If a variable only decays between its neuron's spikes,
the engine now copies it once in 16 steps. A reader takes the copy through the missing steps with the solver's own two operations. A neuron that fires in between gets a note with its new value.
No bit of a spike, a weight or a saved state changes.

**Where it stands.** Small regions with a user's triplet rule run 2.1 times as fast as at 3e61681d, where they ran 1.5 to 2.0 times as fast. They take 40 to 55% of its memory. **The aim of 3 times is missed.**

All figures are from 32 otherwise idle virtual cores of an AMD EPYC (Zen 3, AVX2), on the networks of [own rules](own-rules.md). Each region has about 5,000 neurons as equations,
and a triplet rule that reads two of the target's traces at each presynaptic spike, up to 400 steps back.

## The problem, and the limit

With 96 regions on 32 threads, copying the two traces in each step took 10% of the processor time, and looking them up took 13%. The rings had 32 MB for each region, so nearly every write and many reads went to memory.
They also pushed everything else out of the shared cache.

With one copy in 16 steps, a region's copies take 2 MB. A look-up is then a read from the second or third cache, at 1 to 2 ns, and up to 15 steps of two operations on vectors, at about 1 ns. It had taken 6.5 ns.

## The options

| option | why not, or why |
|---|---|
| A closed formula from the last spike | The neuron rounds in each step, so the rule would read other bits than a recording shows |
| A copy of the variable that runs a delay late, for each projection | Four projections need four copies, each stepped in every step, and drawn delays get no help |
| Predict each value, and store a byte with the error | It works for any smooth variable, but still reads and writes every neuron in every step |
| **Copy seldom, and step on from the copy** | Chosen. It costs nothing between the copies but for the neurons that fire |

The compiler says which variables qualify: those whose step without a spike is `x * rate * span + x` with constants, and that no receptor changes. Euler's method, the exact one and exponential Euler all give that form.
A step with an assignment, or in which tiny values are flushed, takes a copy. So does the first step after a load or after a change of the time constant.
A neuron's note is found through its place in the copy, which then holds a NaN with the note's index. The vector loop needs no branch for that, since a NaN stays one, and only lanes that end as NaN are done again one by one.

`crates/engine/tests/engine/decaying.rs` holds this to a model whose traces are touched by a statement that changes nothing, and so are copied in each step.

## What it gained

Twelve regions on 8 threads for 4 s, in seconds from the launch to the exit. The first row is from a host on which 3e61681d took 9.8 s, and the others from one on which it took 8.7 to 9.1.

| | s | of that for synapses | MiB |
|---|--:|--:|--:|
| a copy in each step | 4.8 | 2.8 | 981 |
| one in 8 steps | 4.3, 4.4 | 2.2, 2.3 | 781 |
| one in 16 | 4.0 | 2.1 | 746 |

In a slower build, 4 steps were 4% worse than 8, and 32 were no better than 16. With 96 regions on 32 threads the processor time fell from 271 to 191 s, and the run from 13.2 to 10.2 s, with one copy in 8 steps.
That is more than the copies and look-ups took, since the other loops find more in the cache. [The figures on fresh seeds](plasticity-on-an-epyc.md#fresh-seeds) are with 16.

## What did not help

- **Fetching a firing neuron's archives ahead.** A spike writes about 40 cache lines of them, which is 4% of the time. Asking for all at once moved that time into the asking: 4.27 s against 4.24.
- **Batches of 512 synapses** in place of 1,024: 4.29 s. Batches of 256 were 4% slower, in a slower build.

## What stands in the way

Of 32 s of processor time for the twelve regions, machine code takes 7.3, mostly for the neurons. Their loop has 37 operations for each vector, of which seven are the blends that AVX2 needs to leave a rejected neuron alone.
Reading the targets takes 5.7, the search for pairings 2.4, and moving values into and out of the rounds 2.6. Nothing else has more than 1.0. So 3 times needs a third off all of these.

A resumed run takes the memory of a copy for each step, since a load fills them all. `plan` therefore still counts that much. Time constants that differ between neurons, and the methods with several stages, are copied in each step as before.
