# A user's own rule keeps its traces with the neurons

**Decision.** A variable that only one side's events change is kept once for that neuron. A common rule then leaves a synapse only its weight, without a clock, and goes through the rows, the search and the prefetching of the built-in rules.
Each of its programs is one loop of machine code over whole columns. A projection goes back to the *full* form, in which each synapse holds everything, when a shared variable is set or an old state is loaded.
This replaces the clock for each synapse in [synapses as equations](synapse-equations.md), wherever the rule allows.

**Where it stands.** Such a rule takes the memory and the saves of a built-in one, within 7%. It takes 1.2 to 1.4 times its time, where the aim is 1.25. Small regions with a triplet rule run 1.7 to 1.9 times as fast as at 3e61681d, which **misses** the aim of 3.
Rules whose synapses still hold several variables are no quicker than they were. The last section says why.

## The roofline

The test network has regions of about 5,000 neurons as equations, which fire at 3.6 Hz. Each excitatory one has 370 synapses with a triplet rule, which reads two of the target's variables at a presynaptic spike and one at a postsynaptic spike. Delays reach 20 ms.
At 3e61681d, two regions took 11.4 s of one Xeon core (Emerald Rapids) for 4 s, with 404 million steps of neurons and about 44 million presynaptic events under that rule.

| where the time went | share | what for |
|---|--:|---|
| the rule | 47% | 120 ns an event, with its one pairing. It divided by the ring's length for each synapse and variable, and moved three values through registers for each event and each pairing |
| the targets' last steps | 13% | three variables copied after each step into rings of up to 400 steps, and those rings transposed for each commit |
| the neurons | 22% | see [silent neurons](silent-neurons.md) |
| all else | 18% | static and inhibitory synapses, the build, the commit |

What it needs at the least, at 2.1 GHz:

| | counted as | ns |
|---|---|--:|
| a weight read and written | 12 bytes each way at the 10 GB/s of one core | 2.4 an event |
| the search, one decay, both statements, the delay buffer | the built-in rule's, measured | 9 an event |
| two variables of the target, a delay ago | two misses of the second cache, 16 at a time. A C probe takes 5.6 | 5.6 an event |
| keeping those two | 16 bytes into a ring that no cache holds. The probe takes 1.1 | 1.1 a step |
| the neuron and its other input | 6 variables, measured | 3.5 a step |

That is 2.6 s in all, or 4.4 times less. A rule that reads only traces needs neither of the rows for the target's variables, so its limit is the built-in rule's time.

## Which variables move

The answer decides what a state holds, and a fork may change any parameter that only statements read. So it is taken from the names in the texts, and not from the graph, in which a parameter of 0 folds dependencies away.

| case | what happens | why |
|---|---|---|
| A target's variable, if delays differ | moves only if it rests at 0 and does not read `t` | each synapse sees the same history at another time |
| Its statements read a parameter that may change | moves only for one delay, and not if lazy. Events on their way are noted again at a load | synapses that take one spike before and after the change would differ |
| An equation of the synapse reads it | stays | both are solved from one clock |
| A statement for it reads a drawn parameter | the whole projection has the full form | a fork may draw the parameter or not. A third form for each such set was not worth its code |

## Setting, reading and old states

| option | why not, or why |
|---|---|
| Share only if the model never assigns to the variable | A closed loop does not know its later assignments, so its replay would have other bits |
| Give both forms the same bits, with three clocks for each synapse | Models that gain nothing would lose their bits, and old states would need a conversion |
| **Go over to the full form at the first such assignment** | Chosen. All blocks do it at the same step, and a state says which form it has. States of numerics 7 and 8 have the full one, so their forks keep the old bits, and the old size |

Without a clock, a synapse has seen its target through its source's last spike or the projection's last catch-up, whichever is later. A probe of some synapses therefore undoes its catch-up, and an assignment has the whole projection of its block catch up.
The sources' variables lie in the engine's table, which is as far as the quickest block. A slower block finds its own values in the notes of the spikes since.

A shared trace decays from its neuron's last event, where it used to be rounded at each event of the synapse. So its last bits change, and such rules also get the fused `exp` and `log`.
`tests/package/test_shared_variables.py` holds ten rules under five timings to the full form within 10⁻¹⁰, and to their own bits across layouts. In all benchmarks below the spikes stayed the same.

## What each step gained

The two regions above, on a busy host. These are single runs, in seconds of the core.

| step | s | store, MB |
|---|--:|--:|
| 3e61681d | 11.4 | about 100 |
| traces with the neurons, no clock, no division, and no ring for a variable that only events carry | 8.8 | 54 |
| with the new batches and silent neurons, and programs as loops over columns | 6.8 | 54 |
| a loop of five instructions for the ring's lookups, rows filled part by part, and no notes of targets that hold nothing. The host was also quieter | 3.9 | 54 |

The first step by itself made no event quicker in a network of built-in neurons: 9.4 s for the synapses against 8.4, with a commit of 0.4 against 1.6. The columns cost in copies what the records had saved. The loops then took 1.55 s down to 1.34.

On an idle AMD EPYC, with fresh seeds, as medians of three runs that spread by 30%. `python -m tools.benchmarks.own_rules --seed 22 --neurons 12000 --duration 3000` gives the rules' rows.

| | 3e61681d, s | now, s | MiB then | now |
|---|--:|--:|--:|--:|
| two regions for 5 s, three seeds | 9.5, 10.7, 11.1 | 5.5, 5.6, 5.9 | 243, 284, 314 | 160, 172, 186 |
| six regions for 10 s, 8 threads | 10.0 | 6.0 | 806 | 589 |
| `stdp_synapse` | 7.6 | 7.1 | 488 | 491 |
| the same as equations | 10.6 | 9.6 | 1,065 | 513 |
| `stdp_pl_synapse_hom` | 8.1 | 7.3 | 487 | 490 |
| the same as equations | 11.7 | 9.6 | 1,067 | 514 |
| `stdp_triplet_synapse` | 8.1 | 7.4 | 492 | 492 |
| the same as equations | 14.4 | 9.8 | 1,329 | 527 |
| `stdp_nn_symm_synapse` | 12.8 | 12.6 | 1,327 | 1,092 |
| `stdp_nn_restr_synapse` | 13.5 | 14.5 | 1,507 | 1,516 |
| `stdp_dopamine_synapse` | 17.5 | 18.4 | 1,698 | 1,360 |

Delays differ in that network, so the library's rules keep their `last_post` in each synapse. On the Xeon, with another seed, the three own rules went from 5.2, 5.7 and 7.4 s to 3.3, 3.8 and 3.7, against 2.6, 2.9 and 2.8 built in.

A quiet network used to spend much on the pass that lets targets forget. It is now skipped while they have few events, and leaves out rows that have fired since. With 6.4 million synapses at 0.3 Hz, from Python, a biological second went from 0.276 s to 0.136, against 0.114 built in.

## What failed

- **Both variables of a target side by side in the ring.** In the probe it made a read no quicker, and a write dearer: 1.7 ns against 1.1, since a plain copy does not fetch the lines that it overwrites. Streaming stores made the reads take 8.9 ns.
- **Prefetching the ring.** It gained nothing over a short loop. The length of the loop matters: with 13 more instructions a lookup took 1.3 to 2.2 times as long.
- **One ring for a product of the target's variables** would halve the ring, but a change of a parameter, or the full form, needs the factors' past. It was not built.

## What stands in the way

- The rings have since [been thinned out](replaying-traces.md). In the regions, the neurons with their drive take 39% of the time, the copies into the ring 12%, and its lookups 8%. The last two are at the probe's speed. All the rest of the rule is about a quarter, so no work on it reaches 3 times.
  The rings are also more than half of the state. A rule that writes the target's traces as its own variables needs none.
- An own rule gathers each value of a pairing by itself, and fills a column for each value of a source. Those two are 3 ns an event more than the built-in rule's fused loop. Its synapses also catch up at each commit, which lazy rules never do.
- With four or five values in a record, moving them to columns and back takes a quarter of the time, and the rounds' gathers another tenth. That is as much as the old path spent.
- A fork of an old run stays in the full form. So does a variable that only a modulator changes, if the weight's equation reads it.
