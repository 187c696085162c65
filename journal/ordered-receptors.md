# Ordered receptors: Brian's additions, to the bit

## The problem

The engine sums a neuron's input as 64-bit integers, so that no order of arrival changes a bit. That needs a quantum, and so a bound on the weights. A Brian script states none, and works in SI units.
The device guessed, and independent testers found [inputs that became 0 and runs that ended](bugs/brian-guessed-scales.md). Even a right guess [moved ties with a threshold](bugs/brian-ties-with-the-threshold.md).

Brian does not sum at all. It runs `v += w` for one spike after the other, and rounds each time. Ten spikes of 0.1 make 0.9999999999999999 there, and their exact sum rounds to 1.
So a wider sum would be more accurate than Brian, and still give other spikes.

## The options

| option | a single weight | any size | ten spikes of 0.1 | why not |
|---|---|---|---|---|
| Better guesses, and begin again when the engine reports a weight outside the range | rounded | no: a count has 51 bits | no | It keeps all the guessing, and adds restarts |
| Cut each weight into parts, with a projection for each | exact | 42 parts for the 2,098 bits that doubles span | no | Synapses that learn would be copied for each part |
| A sum of 2,098 bits for each neuron and receptor | exact | yes | no | 272 bytes in place of 8, and it is not Brian's answer |
| Add doubles to the variable in a fixed order, in a scalar loop of the engine | exact | yes | yes | The engine would have to know each receptor's condition and factor |
| **Let the receptor's own statements take the spikes one by one, in a fixed order** | exact | yes | yes | chosen |

The last was built first, and the one before it [later](quick-ordered-additions.md), for receptors that only add. The others were judged on paper.

## The choice

The engine could already run a receptor for each spike, if all spikes had one weight: the sum then tells how many there are. An ordered receptor counts its spikes in that way,
and their weights travel beside the sums as doubles. They are ordered by the time of firing and then by the source, which is the order of Brian's queue.
Ties stay in the order of the projections and of a row. None of that depends on blocks, threads or ranks.

- **Equal weights** need no list. They are a constant in the statement, so those synapses stay procedural, and take the static path as before.
- **Weights that differ** come from a synapse model, whose rows already hold doubles. So the static path of the engine was not touched. What is on its way is saved in four new columns of its projection.
- **Weights that the ranks draw** are still summed. Their extremes are known, so their scale is no guess, and Brian would have drawn others anyway.
- **Synapses that are simulated as neurons** fire when they have an amount, and that spike carries it. At first their amounts were still summed, which moved ties.
- A static pathway is now mostly Brian's statements as they stand, with the one value that differs as the weight. So `v += w*(E - v)` needs no receptor for each synapse.

A model without an ordered receptor keeps its bits. It pays one test of an empty list for each strip of neurons, and one for each batch of plastic synapses.

## What it cost at first

Processor seconds on one thread, one run each, on a host with over two busy processes for each core. The ordered build had no link-time optimisation, and the summed one had.

| network | steps, summed | ordered | each `run`'s set-up, summed | ordered |
|---|--:|--:|--:|--:|
| CUBA: 20,000 neurons with 80 inputs at 6 Hz, 3 s, equal weights | 1.70 | 1.98 | 0.6 | 0.8 |
| the same with drawn weights | 1.43 | 1.64 | 0.6 | 0.8 |
| with a list of weights | 1.36 | 3.26 | 0.9 | 1.8 |
| with STDP | 3.31 | 5.14 | 4.2 | 5.6 |
| 5,000 neurons with 1,000 inputs at 25 Hz, 1.5 s, equal weights | 0.49 | 2.25 | 0.3 | 0.5 |
| the same with a list of weights | 0.59 | 7.49 | 1.4 | 3.1 |

So a spike with a weight of its own costs 45 to 85 ns more, and one that is only counted 9 ns. The profile of the last row has no single culprit: showing the weights, sorting them and filing them come first, in that order.

At first each neuron with any input went through the whole routine, and 1 s of the first row took 0.93 s for the sums' 0.53. Now the silent step takes the first counted spike at each receptor.
Dense input still takes a round for each spike of the busiest among 64 neurons. An independent test measured 3 to 11 times the last release's time on networks with 400 or more inputs.
Most of that has been [won back](quick-ordered-additions.md).

## What went wrong

- The first plan was an exact sum. The ten spikes of 0.1 showed that exactness is the wrong aim.
- The engine orders the synapses of two neurons by their initial weight, and Brian by their numbers. So where a pair has several, a static weight is a parameter of its synapse, and `w` is 1.
- A constant weight of 1e-40 arrived exactly, but was listed as 0. Only listed weights are now free of the quantum, and others are refused if it would distort them, as everywhere.

## What is left

A `(summed)` variable adds its terms by their sources, and Brian by the numbers of the synapses. That is the same unless `connect` has listed them in another order.

## The tests

`crates/engine/tests/engine/ordered_receptors.rs` holds a receptor whose result depends on the order to a plain loop, to the bit, on any layout and through saves.
`tests/brian/exact_scripts.py` draws circuits without leak, with quanta from 1e-71 to 6e23, and each has to give Brian's bits.
