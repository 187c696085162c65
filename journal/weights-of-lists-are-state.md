# The weights of a list are state, once anything has set them

**The decision.** An assignment writes the present weights of a list once, and they are saved with their targets in the column that plastic synapses use.
The scale of the sums follows from the heaviest weight that the list has really had. This replaces the weights of lists in [editing in place](editing-in-place.md).

**The problem.** A list's weights were worked out from its initial ones and all assignments in the present model. Tests of known issues showed five faults that came from this.

| fault | cause |
|---|---|
| Replacing `assignments` between stages undid those that had acted | the model was the only record |
| A fork whose model lacked its parent's lesion lost it, where a plastic projection kept it | the same |
| Moving the `delay` into a column dropped a script's lesion | a script's weights were tied to the digest of the whole file |
| After 95 rounds of strengthening and normalising, a light weight was 3% off | the bound followed pairs of neurons that had no synapse |
| A light weight that was set in a list of a million rows was off by 3 × 10⁻⁴ | only a light row, and no assignment, led to the close bound on the in-degree |

A sixth was in the choice of synapses: `set_weights(0, source=...)` passed over static rules if a list or a plastic projection matched too. One number is now refused for such a choice.
An array still means the synapses that `weights` lists, since it was worked out from those.

## The scale of the sums

All ranks need one scale, which has to follow from the stored model and edits alone. Only a factor above 1 can make a weight that no model names.

| option | outcome |
|---|---|
| Multiply a bound by each greatest factor | 1.2⁹⁵ is 3 × 10⁷, so seven digits go in that example |
| Follow groups of sources for each target, as before | 180 lines with three limits, and still wrong for sparse lists |
| Take the range from the saved state at each launch | a stage would change the bits of an unchanged model, and a state that was not kept has none to read |
| **Ask the ranks after a script's factor, and follow the rows through a model's factors** | exact, and chosen |

A script's edit is stored with the range in which it leaves the list. That range replaces all earlier assignments, so a stage's model no longer repeats them.
The ranks are asked only if a factor above 1 is involved, or if the target refuses a weight of 0. A range includes the one before, since a scale that followed the weights down and up again would restart the engines each time.

A model's own assignments can act without any script, so no range follows them. When the next model drops them, they stay in the list's `history_of_run`, and the pass over the rows goes on from the last range.
We first meant to turn them into a range at each stage. But two stages that double one synapse and halve another in turn would then double the bound each time.

The same history migrates old runs. A state without the column gets the history applied as it loads, and a run of numerics 8 or earlier has all its assignments there.

## What had to stay

We meant to delete the comparison of initial weights between two models. A new `weight` has to set all weights, so something must tell whether it is new.
It now compares the weights alone, by a digest of the list without its delays. A list whose column only swaps the weights of two synapses of one pair of neurons would count as the same, and is refused.

A range is right only after the assignments that came before it. A later model can add one at that very time, ahead of the script's. The range is then dropped, and the script's edit stays in the history.

## Costs

- 8 bytes a synapse in each commit, for a list that has been set.
- The first weights that a script gives a list change its scale, and so take a restart.
- A factor above 1 takes a round trip to the ranks. A model with such factors makes each rank read that list once.
- A block keeps up to 36 bytes for each synapse of such a list, where it kept 24.

## What is no fault

A plastic synapse gives a spike its weight once the projection's shortest delay has passed, so a lesion misses older spikes on their way. A spike has to pass its synapse at one moment, and NEST's also keep their old weight.
`docs/changes.md` promises this, and a test holds it.

**How it is tested.** `test_random_lists.py` plays random lesions, factors, schedules, respellings, stages and forks against a NumPy array, on one rank and on three, resumed and repeated.
The engine's random edits compare each edit in place with an engine that is built anew from the saved state.

## An independent test

Random histories were held to a NumPy loop that follows each spike. The lists had multapses, delays in a column, unions at both ends, short-term plasticity and spikes in flight.
40 histories each went through scripts that were resumed and repeated, `change_at`, three machines that lost ranks, and forks of stores of the last release. 57 went through chains of forks. All were right, also in their replays.
The spike and weight digests of 14 examples and 42 random networks that no bug touches were those of the last release. It found two faults:

- **A replay gave the weights after an assignment at that very time,** even after one that a later stage had dropped. A recording has those before. The replay had asked the engine as a script does, which sees its own edits at once. It has a query of its own now.
- **New rows that exchanged the weights of two delays of one pair were ignored** if the list had been set. A digest with the delays would undo a lesion whenever a delay is spelt with other last bits, and a list's summary does not know `dt`.
  So the check that lists both projections anyway refuses that exchange. Our first version refused sound models too, since it compared weights that were rounded to two scales.
