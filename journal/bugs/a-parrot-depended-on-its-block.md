# What a parrot repeated depended on the parrots beside it

**How it showed.** One parrot with a neuron as input took the double spikes from its neighbour: 0 for NEST's 776. A chain of 40 Poisson parrots died
in mid-run. Among more than 100, a second spike came a step late, and a rate could not rise above 0.1 spikes a step.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and another. The late spike was documented.

**Cause.** A neuron of the engine fires at most once in a step, and a whole block became such neurons if any of it had to.

**Fix.** `nest/_parrots.py` decides for each parrot. One whose spikes all come from generators, also through other parrots, is a source. Letting the
script fire all of those was tried first, and took 1,372 MB for 58 with 20,000 parrots at 20 Hz over 10 s. So many Poisson parrots become a
`gamma_source` of order 1, which can fire twice in a step, and its rates are set when they change. Still open: a parrot that neurons or plastic
synapses lead to has to be a target, and so fires once in a step. That needs a parrot in the engine.

**Test.** `tests/pynest/test_parrots.py`.

**Cost.** More than 100 Poisson parrots get other trains for the same seed. If their rate is a sine, or other parrots repeat them, the script makes
their spikes, at about 300 bytes each. A block with parrots of two kinds becomes two populations, so its old store does not resume.
