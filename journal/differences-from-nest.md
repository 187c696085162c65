# No known difference from NEST is silent

`ranvier.nest` gives NEST's answer, or refuses the call. `nest/_differences.py` has one table of the known differences, and a test holds it to the manual. `strict=False` turns the refusals into warnings.
Where NEST's own answer is an error of rounding, there is only a warning.

## The problem

The manual listed the differences, but a script met them in silence. A nearest-neighbour weight came to 48.0 for NEST's 54.2, a grid got 10,389 synapses for 10,368, and a list of weights landed on other synapses.

## The options

| option | why not |
|---|---|
| imitate more of NEST | Its order of connections comes from Boost's unstable sort and from its threads. Of 1 source with 23 targets it keeps the order, with 30 or 500 it does not, and with 3,000 it does again. Other differences are faults of NEST, such as spikes along the wrong synapses |
| warn | A batch job's warning is read after its results were used |
| refuse each feature that has a difference | NEST's own examples record `iaf_bw_2001`, use `clopath_synapse`, and set lists of weights |

So each check refuses only the part of a feature that can differ. Its test has a script that differs from NEST, and the nearest script that does not.

## How each border was found

**Dopamine synapses.** The largest difference from NEST in weights and voltages, over four networks of 150 ms with six changes each:

| change | interval 1, at its end | interval 1, within it | interval 3 | an interval longer than the run |
|---|--:|--:|--:|--:|
| none, or `A_minus` | 2 × 10⁻¹³ | 3 × 10⁻¹¹ | 4 | 2 × 10⁻¹³ |
| `A_plus` | 2 × 10⁻¹³ | 4 | 5 | 5 |
| the weight | 1 × 10⁻¹³ | 3 × 10⁻⁹, at its bounds | 4 | 1 × 10⁻¹³ |

So `A_plus` may change at the end of an interval, and a long interval is refused only by the `Simulate` that reaches its end.

**Nearest-neighbour synapses.** The first design refused any change after 2 s, which would stop each script that normalises its weights. But such a synapse shows whether it has learnt early: its trace `pre` is 1 or more after its source's spike, and less after its target's. So the front reads that.

**A `set` between two calls of `Run`.** Each number of each neuron and generator was set in NEST, once between two `Run` and once between two `Simulate`. `t_ref`, many time constants, a Poisson rate and any `start` or `stop` differed. The table lists what agreed, so a new property is refused until someone has tried it.

**The order of connections.** 3,000 random small networks got a list of weights without a look at their connections. The first 700 showed one silent difference, between two devices on two threads. After its fix, 442 of the other 2,300 were refused, and the rest agreed with NEST.
A script that has read the targets or weights is trusted to have used them. That cannot be checked, since the values come back as plain numbers.

**The edges of masks.** We took grids with exact binary numbers to be safe. Random masks showed that NEST takes a node twice where the two edges of a mask meet on a torus, so that warns too. Of about 450 more, none differed without a warning.

**Weights by distance.** The ranks round those to one part in 16,000, which the comparison on both sides of the size of a rule showed. With random pairs that changes no statistic. With fixed pairs the synapses are now listed, and exact, and a rule of over 4 million is refused.

**Parts of a layer.** The test of that advice showed a fault of NEST 3.10. It caches the positions that it has last looked up by their layer, so a second spatial `Connect` from another slice of that layer connects the first slice again. All pairs of eleven kinds of call were tried in NEST, to see which of them fill, use and clear that cache. In 500 random series of three calls, the check then refused just the 256 in which NEST went wrong.

**Text files** now begin anew with each `Simulate`, as NEST's do. A refusal would have stopped NEST's `hpc_benchmark`.

## An independent test

| compared with NEST 3.10 | scripts that agreed | found |
|---|--:|---|
| general random scripts | over 600 | nothing new |
| lesions and normalisations of lists and rules, on one to three threads | about 190 | lists by position after a reading, see below |
| lesions and normalisations in PyNN | 152 | nothing |
| general random PyNN scripts | 289 | 12 differed, and those that were followed up are in the manual's table or at the edge of the tolerance |
| pulse packets with a new `origin` or `stop` | over 700 after the fixes | two silent interruptions |
| a late `Connect` in sparsely firing networks | 63, and 29 were refused | nothing |
| about 30 values of ten generators, set between two calls of `Run` | each agreed or was refused | nothing |

**Silent, and now refused.** Reading weights that were all equal, printing a collection, or reading one source of a rule counted as knowing the order. A pulse without spread is drawn 1 ms ahead, and not 0. A pause that took two calls of `set` was overlooked.

**Silent, and now NEST's answer.** Eight nodes tell whether a rule's pairs are fixed. If none of them had a partner, as beside a small layer, the rule counted as random and its weights were rounded.

**Refused without need, and now allowed.** A loop that gives all synapses of a source one value is followed, and the next `Simulate` refuses it only if it has ended within a source. On several threads, values may follow the sources once those were read.
A late `Connect` now depends only on the spikes of the last `min_delay`. Recorded ones settle that at once, and otherwise a copy of the network counts them, which costs about what the late `Connect` itself does.

**A `set` that changed nothing changed a last bit,** once the weights of a list had become state. Static synapses were sent their old weights if the collection also had plastic ones. Now only the changed ones are sent.

**The refusal of recordings at 32 kHz stays.** Sample 4,480,013 is 140,000.40625 ms, and so is 140,000.4 in single precision. Only a guess from the other times of the array could tell them apart.

## What is left

- Which synapse `connections[3]` is differs in silence. Each value still comes with its own source and target.
- A script that has read the targets and then gives a list by position, such as `np.linspace`, is not refused. The guarantees state that limit.
