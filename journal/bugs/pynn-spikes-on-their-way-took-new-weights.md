# In PyNN a spike on its way took a weight that was set meanwhile

**How it showed.** A spike with a delay of 5 ms was lost if its weight was set to 0 two ms after it was fired. NEST delivers it. The same went for background input, for `p`, and for the rates of STDP.

**Found by.** A comparison with NEST's backend. The manual had listed it as a difference.

**Cause.** NEST takes a spike through its synapse when it is fired, and the ranks when it acts.

**Fix.** `pynn/transit.py` lets a change reach each synapse after its delay. With one delay the model takes it late. With several it takes a list at once, and the run gets the weights that act at each step at which any change.
`p` and the rates of learning belong to a whole projection, so they are refused where they would be due at different steps.

**What else was tried.** A new model for each delay costs a save of the whole state each time. Holding back only the synapses of sources that have fired would be far cheaper, but only recorded spikes are known, and recording must not change a last bit.
Background input was first given the lag of synapses, which is a step too long onto an `IF_curr_exp`: a drive takes its weight on arrival.
A weight that the model refuses was at first refused only when it came due, and could then not be set back. The model to come is now checked at once.
The front end for NEST has the same sum of delay and lag. All else there rests on its table of rows and its slices, so no code is shared.

**Test.** `tests/pynn/test_transit.py`. The random scripts now also set weights and rates of learning between runs.

**Cost.** With several delays, all weights are sent and stored once for each: 90,000 synapses took 50 ms and 1.2 MB each time, on a loaded machine. A loop of `set` and `run(10)` with 10,000 synapses and 50 delays took about 1 s a round, and 0.06 s before. Beyond 200 million weights the run is refused. Only an engine that kept old weights beside its spikes could do without that.
