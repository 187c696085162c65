# Each part is searched for silent wrong answers by someone who did not write it

**Decision.** The searcher reads the code with suspicion, and then tries odd inputs through the command and Python, against oracles that share no code
with Ranvier. What is found is fixed at its cause or refused, and gets a quick test. The searches themselves are not kept: they are slow, and their worth
was in being new.

**The problem.** Most tests say "another way gives the same bits". That cannot see an error which all ways share, nor an input that no author thought of.

## Synapses, equations and changes between runs

**What held.**

- 3,625 random models against a plain Python reference, which gets the run's spikes and works out every weight and every neuron's summed input. They mixed
  all eight synapse models with unions, parts, lists, space, repeated spike times, and time constants from 0.001 to 900 ms. Each ran in up to five stages or forks, at
  any step, with other ranks, windows, weights, trains and learning rates in each. Six seemed to differ, and each time the reference had guessed the wrong lookahead.
- NMDA with short-term plasticity through changes of its parameters, failures of multapses under each rule that makes them, and delays of 65,000 steps across stages.
- Each function and operator at 400 pairs of odd arguments against Python, the solvers against SciPy, and 32 kinds of random draws for correlations.
- 1.4 million recorded weights on three ranks against the saved ones, and the repair of a plastic run with four stages.

So the engine's hard parts were right. Nearly all errors lay where two small features meet.

| found | how wrong | now |
|---|---|---|
| A lognormal or a gamma distribution without a `scale`, for something declared in `Hz` | 1,000 times. A plain number was refused there, but the default scale of 1 was never written, and so never checked | refused (7b92edc) |
| A `(shared)` differential equation under `rkf45` | Each neuron solved it with its own substeps. A shared Lorenz system was at -0.6, 12.3 and -13.7 in three neurons | solved apart (7b92edc) |
| `V_m` or `V_reset` set while an `iaf_cond` or `aeif` neuron is refractory | NEST goes back to `V_reset` and we held the value: up to 40 mV, and other spikes | as in NEST (7b92edc) |
| `tau_minus` among the defaults of one's own model | The equations used it, and the synapses 20 ms | both use it (7b92edc) |
| An unused function of time, added before a resume | Two models' facts no longer lined up, so their currents, drives and initial values were not compared | compared (12b7803) |
| 2.5 assigned to an `integer`, or 2 to a `boolean` | kept as it was | refused (12b7803) |
| A weight on an edge of a histogram, such as 58 of 100 | counted in the bin below | in the bin above (f45ac57) |
| A drawn `tau_fac` that is clipped at 0 | It was 10⁻⁴⁵, which facilitates a second spike in the same step | 0 (f45ac57) |

**The shared equations** could have been refused under `rkf45`, but that is the default method and common noise is their main use. One solver for a whole population would tie
neurons together, and so make bits depend on blocks. So each neuron solves a copy of them too, with substeps that only they decide. Other models' programs are unchanged.

**The refractory neurons** have the same digests as before unless something is set. On a busy machine, 8,000 `aeif_cond_exp` neurons took 5.2 to 6.0 s of processor time for a second,
against 5.0 to 5.3 s. We first gave `iaf_psc_exp_multisynapse` the same cure, and its new test passed without it: NEST holds that model's voltage, and differs only in firing while refractory.

**Left, and now in the docs.** That last difference. `exact` is not exact with noise: the variance is 8% too small if `tau` is one step. `requires` tries only the extremes of a
distribution. And after a change of the NMDA parameters a jump can come out negative, which is passed on as 0. All but the one of `exact` have since been fixed: see `bugs/`.

The tests on random models used to leave out a new connection rule or learning rule without a word. They now fail (83d7748).

## The engine, saving, and moving neurons

**No wrong spike, sample or weight was found.** The faults that were found cost time, or gave a false message.

**A differential fuzzer** made 1,781 odd models, a tenth of them small members of `examples/family.py`. They had populations of 1 to 70,000 neurons, total synchrony, every
rule, lists, parts, unions and space, plastic and short-term synapses, and delays of 1 to 65,000 steps, with ranges on both sides of each power of two. Each ran once on one thread,
and 3,900 more runs took 1 to 35 ranks, each mode of synapses, exchange and placement, and odd windows. Those were resumed at odd steps, or ran on up to three machines of one host
that were killed, paused, stopped and joined. Spikes, samples, weights and their records were compared byte for byte. So were what a live reader had followed, random ranges of
time and neurons, and a quarter of the stores again after files had been damaged and repaired.

At first that tested little, since a small run ends before any neuron moves. So three quarters of the runs used a build that was patched for the search, with overflow checks on.
It slowed the steps down, proposed a random plan at each commit, split blocks and stored synapses at random, and saved in pieces as small as 2 kB. The runs had 23,810 epochs in all.
Another 18 models were not compared to the end: 16 lacked the memory that they were given, and said so, and two were too slow with such small pieces. The fuzzer and the patch were not kept.

**An oracle** in NumPy took the exported synapses and the recorded spikes of 528 static models, and computed each step of the three `iaf_psc` models by a matrix exponential.
All 31 million samples agreed, to a thousandth of a mV, or more where the input was large, and so did the spikes. 3914ed5 could not serve as an oracle, since its numerics differ.

**These held too.**

- Three million synapses onto one neuron, whose source fires 64 times in a step, gave the exact sum. Weights from 10⁻⁶⁰ to 10¹⁵ did too, and those beyond were refused.
- A run of 4 × 10⁹ steps delivered its spikes on time around the steps 2²⁴ and 2³¹, and at its end.
- On a disk that filled up at five different points, the run waited, said why, and ended with the right digest once there was room.
- Stores of 3914ed5, a fork among them, gave the same spikes and voltages as with that program. They could be verified and exported, and were refused for resuming.

| what was found | how | the fix |
|---|---|---|
| A leader whose append of a handover had timed out could give the change up, and let the ranks go on. When the record then arrived after all, they had passed its step. The simulated run hung. Real ranks would report a broken link and roll back, but pieces of two epochs could by then have met in one window | 1 of 30,000 new schedules of the simulation, seed 1000701825 | Once the record has been offered, the ranks stay where they are, and giving up means an epoch from the last commit (c434620). Then 40,000 schedules by the clock passed |
| `verify --repair` beside a live run could fail with "No such file", when the run's newer checkpoint of the log deleted its temporary file | the fuzzer, twice | A checkpoint that has been overtaken is no error |
| A window took 25 s. A new epoch inherited the wide lead of the old plan, and a rank without neurons ran to its end at once | the check on real machines | Only the narrow lead is inherited, and the limit is never widened beside such a rank |
| `status` said that the run was waiting "to be needed, as a spare", from the last heartbeat that a new leader had written as a follower | the same | It believes only a heartbeat of the latest epoch |

**Left as they are.** A plan can still give a rank no neurons, and windows then last as long as the narrow lead, about 3 s. Stored rows are moved to a delay buffer a batch of spikes at a
time, so the bound on a burst's memory holds only between batches: that neuron with three million synapses took 762 MiB stored and 18 MiB drawn.

## Space, PyNN, SONATA, sweeps and the Python API

**What held.**

- 1,866 random rules in space against all pairs in NumPy: pairs, degrees, weights and delays. They had lengths from 10⁻⁶ to 10⁶, sheets far from the origin, neurons on one
  line or one point, each axis wrapped or not, turned and moved masks, and parts of populations.
- 438 of those, static or plastic, resumed on other numbers of ranks and as lists of the same synapses. And 24 sheets of 17,000 neurons on up to 12 ranks, with masks far from
  their sources and delays that *fall* with distance. All digests were equal.
- 123 random PyNN scripts with views, assemblies, STDP and Tsodyks synapses gave NEST's voltages to 0.002 mV. PyNN's backend for NEST often fails on assemblies or connects them
  otherwise, so it got the same synapses as lists between whole populations.
- PointNet's spikes with repeated input spikes, node ids in reverse, delays of half steps and another `dt`. All three exports of a forked run that records parts.

So here too the hard parts were right. The errors lay where a value is translated from someone else's convention.

| found | how wrong | now |
|---|---|---|
| `vary` in Python, with points that name their own `model` | The paths became labels: the table showed 0 and 900 pA for two equal runs | applied (8ddccd7) |
| The sample for correlations | Its stride was rounded down, so of 3,900 neurons it took the first 2,000: half of a sheet | spread over all (eb55786) |
| A mask from 0 to exactly half way round an even grid | Half of the neurons lacked their last partner. NEST is uneven there too | refused (6411dc3) |
| PyNN's objects from before the last `setup` | A current source gave no current, and a population returned the data of its successor | refused (7fa2ffb) |
| A PyNN projection that becomes several lists | The second took the next projection's stream. Two stochastic synapses then passed on the same 467 of 899 spikes | independent (7fa2ffb) |
| Weights of both signs in a small PyNN projection | Four synapses were checked on four draws, so `normal(0, 1)` became its positive half | checked on 100 or more (7fa2ffb) |
| `allow_self_connections=False` where PyNN makes the list; a recorded noise with `dt` off the grid | ignored; rounded | refused (7fa2ffb) |
| A data frame as a schedule; a series with a shuffled index | The names of the columns became the currents; neurons got each other's | by position (ae5fe88) |
| A masked array of weights | The numbers below the mask became synapses | refused (ae5fe88) |
| Spike times in single precision | 10.1 ms fired at 10.2 | on their step (ae5fe88) |
| A value of `quantities` in PyNN | PyNN drops the unit, so 500 pA became 500 nA, and a `SpikeTrain` in seconds fired a thousand times too early | converted where PyNN states a unit, and else refused |
| `v` set while a `GIF_cond_exp`, an `IF_cond_exp_gsfa_grr` or an `AdExp` is refractory | Their equations are PyNN's own copies, which the cure of the library had missed. The next spike came 0.8 ms late, or not at all | as in NEST |
| A population that a script holds, after `model.set` has changed a size | `E[-10:]` took the last ten of the old size | it follows its model |
| A unit on what a method, a `partial`, an `IndexBasedExpression` or an iterator gives, in an array of objects, or in a `LazyArray` | The first cure knew only plain functions and lists, so 500 pA were still 500 nA. Its closure also kept a cell type from being pickled | converted, and refused in a `LazyArray` |
| Spike times in single precision *with* a unit; a second `sampling_interval` of 2 s after one of 2 ms | A `SpikeTrain` was converted in single precision, off its step; the two passed as equal, and all cells were sampled every 2 s | on their step; refused |
| `E[:]`, after a change of size | It was a copy, which kept the old size | it is `E` |
| A SONATA pulse that begins at 0 | We give it and PointNet skips it | a warning (9480b22) |

**Units that PyNN drops before we see them,** as in `FixedProbabilityConnector(10 * pq.percent)`, were [dealt with later](bugs/pynn-own-classes-dropped-units.md).
The changed equations of the three cells give the same voltages as before, to the bit, where no script sets one, with refractory periods from 0 to 2 ms.

**The mask** could have taken a neuron that either way round puts inside. That needs a second offset in the kernels and in the bounds, for a case that a slightly shorter mask avoids.
The refusal is among the checks of a launch, so older stores stay readable.

**Wrong guesses.** Two PyNN projections that share a `RandomDistribution` get equal weights, and so does a second `set`. That is PyNN, which copies the generator, and NEST's backend does the same.
Four weights of one seed all lay between 2.0 and 2.5 deviations, which has a chance of under one in 200,000; 20,000 other streams and all pairs of 3,000 rows showed no excess.
A plastic rule and its own list seemed to learn differently. They differ in their shortest delay, and so in which of the last spikes count when weights are read or parameters change.

**Left, and now in the docs.** A region takes each neuron by its shortest way, so a slanted bar does not wind round a torus. NEST rounds times just after a step in two ways of its own.

## Values for each synapse, saved traces, old stores and the creator of a run

| searched | against | cases |
|---|---|--:|
| Arrays of parameters and first values, with unions, bursts, silences, stages and forks, and their recordings, replays and exports | a plain Python reference | 370 |
| Static and plastic models, with rules that read decaying traces, and small members of the benchmarks' families. Each was also forked on another layout, and its old store was read, exported and forked | the release of numerics 8 | 289 |
| That release's stores after a kill, a stop or an `--overwrite` | its own exports, and its undisturbed run | 48 |
| A kill or a stop on one or three machines of one host, and a resume on another layout | an undisturbed run | 62 |
| A run that changes between AVX-512 and AVX2, which is all that Valgrind offers | the same | 52 |
| Series of `reset` and `set_weights` | new runs of models with those weights | 254 |
| Scripts with arrays in `syn_spec`, installed models, weight recorders and later changes. About 120 were refused with a reason | NEST 3.10 | 1,600 |
| Eight machines that create one run, while the first is killed or paused, all are killed, or their seeds differ | an undisturbed run | 106 |

**Only the first search and the scripts for NEST found anything.**

| found | how wrong | now |
|---|---|---|
| A new weight or rate under a built-in rule with an array, after a source had been silent for seconds | The equations had already learnt from the target's spikes, with the old values. A lesioned synapse came back at 0.35, and a NEST script with 17 rates gave 14.5 for 25.8 | they wait for the source |
| `scale_weights` with an array for `Wmax` | It stopped at the greatest, so a weight was 40 under a bound of 10 | it stops at each synapse's own |
| NEST's dopamine synapses among 50 neurons or more | A rank crashed. Late spikes go through their rows three times, and the queue of prefetches allowed for one | they run |
| Dopamine synapses and other STDP onto one neuron | NEST's weights differed by 2%, although the dopamine synapses had the weight 0. Ours did not change | refused, as [a difference](differences-from-nest.md) |
| Reading `x` or `u` of short-term synapses beside a `set` of their weights | The script ended with an error about bounds or lists | NEST's values, or a refusal that says to read first |

The tests had each of these features, but in networks too small or runs too short for the first and the third.

**Not searched** were the portable kernels, stores on S3, and trimmed stores, which the release of numerics 8 does not make.
Three old runs with a rule of their own could not be forked from a state that was not kept, since the last bits of what they had recorded differ now. The changelog states that limit.

## Weights at spikes, long calls and large edits

`record.at_spikes`, long calls of `Simulate` and arrays for `set_weights` gave no wrong answer in 412 random scripts with a `weight_recorder` against NEST 3.10 (57 more were refused with a reason), in 183 against the recorder that stopped the run, in about 120 kills of a rank or of the script on one or two machines of one host, and in one model's forks, stages, replays and repair.
Two other faults were found. Reading learnt weights right after `set_weights` takes quadratic time, because each piece of the answer makes the assignment to all of a block's synapses again: 3.9 s for 2.4 million on one thread, against 1.2 s under numerics 8, which is [a known issue](../docs/known-issues.md#time-is-lost).
And a script with a `weight_recorder` is refused on its finished store of an earlier release, which lacks the samples, as the changelog now says.
