# A recorded synaptic current was too low

**How it showed.** The mean `I_syn_ex` of an `iaf_psc_exp` neuron was 6.373 pA where NEST has 7.785: too low by the decay of one step. That biased every proxy of the LFP.
The currents of `iaf_bw_2001` differed as well.

**Found by.** A trial of a research project, and then a comparison of all that NEST can record of each model.

**Cause.** The kernel adds the spikes that arrive at t only at the start of the next step, which [gains a step of lookahead](../extra-step-of-lookahead.md). A sample at t lacked them.
The tests compared only `V_m` of that model, and the manual described the difference. NEST's `iaf_bw_2001` notes its currents before a step's input and reset, and ours after them.

**Fix.** After a step whose sample needs it, a block gathers the next step's input and adds that to the sample. The state does not change, so recording changes no spike.
Static input stays gathered, and is not delivered twice. Synapses with a state take the spikes through a copy of their rows. An assignment to such a current now replaces those spikes, as in NEST,
or to set it to what was read would count them twice. In `iaf_bw_2001` the input waits until the currents are noted.

| other option | why not |
|---|---|
| give up the step of lookahead for all | it costs 1.5 to 2 times on 32 ranks |
| add input early where it is recorded | the state, and the weight of a spike that arrives just at a change, would depend on what is recorded |
| finish the sample in the next step | the last sample of a window would belong to the next |

**Test.** `tests/against_nest/test_library.py` compares each recordable of each model, and asks NEST which there are. Four are refused.
`recording_currents_changes_no_spike_and_no_state` runs random plastic models.

**Cost.** Projections onto a population with such a recording lose the extra step of lookahead between ranks. In its recorded blocks, plastic synapses do their work twice in each sampled step.
`iaf_bw_2001` has six more variables, and its pinned digest is another.
