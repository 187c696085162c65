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
distribution. And after a change of the NMDA parameters a jump can come out negative, which is passed on as 0.

The tests on random models used to leave out a new connection rule or learning rule without a word. They now fail (83d7748).
