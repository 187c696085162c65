# The PyNN backend notes what a script asks for, and makes a model at each run

**Decision.** `ranvier.pynn` keeps parameters in PyNN's names and units, in the script's process. Each `run()` translates all of it into an
ordinary model and continues a `Simulation`. A projection stays a rule for as long as that is exact, and becomes a list when it is not.

## Choices

- **Neurons' parameters and initial values are drawn by PyNN,** and go into the model as arrays. PyNN makes an object for each neuron anyway, `get`
  has to return them, and a script then has the same values as with NEST. Synapses are another matter, being ten thousand times as many.
- **A projection has a `stream`.** A script may look at a rule's synapses before the network is complete, and expects the seed of its own generator
  to matter. The model's seed cannot serve both, since it would have to wait for the last connector. So a projection's random numbers can be keyed
  by a number of its own, which the backend takes from the script's generators. Its synapses are then listed from a model of only its two ends.
- **Each drawn value has [a stream of its own](separate-streams.md),** so that setting it leaves the pairs and the other values as they are.
- **Poisson sources that only feed one neuron each become a drive.** The microcircuit gives each neuron a source at up to 11.6 kHz. A source fires
  at most once in a step, so that could not run at all, and at lower rates it would have too little variance. A drive has any number of
  events, and costs no spikes. It has no delay, so a change of the rate is shifted by the delay instead.
- **A recorded noisy current is drawn in Python.** The engine can give no neuron's input current, and a `get_data` with other numbers than those that
  flowed would be a wrong answer.
- **PyNN's own table of translations is left as the identity.** It converts at each `set` and back at each `get`, with expressions in strings for
  `g_L`. One table of names and PyNN's own table of units do the same for all cell types, once for each run.

## What the comparison with NEST showed

The same scripts give the same voltages and spikes with both backends, for eleven cell types and for changes between runs. Three differences were
PyNN's: with NEST, the sample at time 0 of a drawn initial value is a fresh draw, a change acts one `min_delay` late, and `IF_curr_delta` and
`IF_cond_exp_gsfa_grr` lack the names of their variables.

The source distribution of 0.13.0 has 66 scenarios. The microcircuit is only in PyNN's repository, and its main script imports a writer that Neo has
dropped, so it runs with no backend as it is. `tools/benchmarks/pynn_microcircuit.py` takes the place of that script and uses the rest unchanged.

STDP gives NEST's weights to six digits with each of the four weight dependences. PyNN gives `tau_minus` to synapses and `tau_psc` to nobody; as with NEST,
the first goes to the targets and the second is taken from them. A list whose synapses differ in other parameters becomes one projection for each set of values.

| the same script | with NEST | with Ranvier |
|---|---|---|
| `VAbenchmarks.py` CUBA, excitatory and inhibitory rate | 5.93 and 5.75 Hz in 12.7 s | 6.02 and 5.68 Hz in 1.0 s |
| `VAbenchmarks.py` COBA, means of 7 and 9 seeds, with a deviation of about 1 Hz | 14.4 and 14.4 Hz in 18.3 s | 14.6 and 14.5 Hz in 3.4 s |
| `tools/benchmarks/pynn_microcircuit.py FOLDER BACKEND --scale 0.1 --threads 2`, to build and to run | 572 and 44.5 s | 0.9 and 0.8 s |
| its excitatory rates, from L2/3 to L6 | 1.01, 4.50, 8.48, 1.22 Hz | 0.88, 4.41, 8.56, 1.25 Hz |
| its inhibitory rates | 3.31, 6.24, 8.93, 8.13 Hz | 3.18, 6.24, 8.86, 8.17 Hz |
| the same at full scale, on 4 threads | not tried | 1.1 and 3.7 s |

The times are of single runs on a busy machine. Ranvier draws its synapses in the run, so only the sums of the two times compare.
