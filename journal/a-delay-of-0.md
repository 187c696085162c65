# A delay of 0 acts at the beginning of the next step

**Decision.** A spike at the end of step `s` that has a delay of 0 is *early input* of step `s + 1`. It has sums of its own, which the neurons take before anything else in that step.
The lookahead is one step, as with a delay of one step, so plans, exchange, commits and recovery needed no change.

**The problem.** It is Brian's default, and at least 8 of the 12 published Brian models that we read use it. One step in its place changed a model's weights by 30%.

## What it means

- *Within the step, before the reset,* as Brian has it. Then no step could end without the same step's spikes from every other rank, and no window either. That is a lookahead of 0, which every protocol would have had to learn.
- *At the beginning of the next step.* It is causal, and a rank's state at a commit lacks only spikes that are in flight, as ever. It differs from Brian in two things: a reset does not wipe the input out,
  and the sample of that very time does not show it. This was built.

`ranvier.brian2` needs neither. It moves the border of the step, so that Brian's delay of `d` steps is one of `d + 1` here.

## How it is delivered

`iaf_psc_exp` and `iaf_psc_alpha` already add input a step after it arrives, so the sums of the next step would do for their spikes. But their samples of a current show those sums ahead of time, and an assignment
replaces them. Neither may see early input, which is not even known then. So it has separate sums for all models, which are made only when some arrives.

A row can mix a delay of 0 with others. Where each short delay has a band, the first band is simply an input of its own. Otherwise the row is read twice: once in the next step for its undelayed synapses, and once for the
delay buffer, a step's spikes at a time, without them. That doubles the cost of finding those rows, and of no others. Draining the buffer twice in a step would save it, but would forbid preparing any step ahead.

Neurons as equations get a second routine, which runs only the receptors' statements. Compiling those into the step would save a pass over the variables that they change. It would also make a population's programs
depend on its projections, and would not do for receptors that take their spikes one by one. The pass skips each strip without early input, so the routine must leave a neuron with a sum of 0 exactly as it was, down to the sign of a zero.

With 4,000 neurons at 6 Hz, a step with delays of 0 takes 4% longer than with delays of one step for `iaf_psc_exp`, and 18% longer for the same neuron as equations.

## Synapses that learn

Brian runs a synapse's `on_pre` before the `on_post` of the same step. The engine already did that for a wholly axonal delay, and onto `iaf_psc_exp` it already took such a spike a step after it had arrived.
A delay of 0 is that case with no steps on the axon, so the pairing needed only a signed offset. What the synapses pass on waits in a queue of its own, which goes to the early sums.
A row takes a spike at one moment, and the order within a step must be the same for all its synapses. So a projection that learns cannot mix a delay of 0 with others.

## How it is checked

A third of the short delays of the random models begin at 0. So every test on those has them: any layout, restarts, edits, kills and forks, and the plain reference simulator. `zero_delay.rs` holds each way through the engine,
with static and both kinds of short-term synapses, to a sum over the listed synapses.
Five rules must learn with a delay of 0 what they learn with an axonal delay of one step, from sources that fire a step sooner.
