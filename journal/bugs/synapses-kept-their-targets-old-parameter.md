# Synapses kept their target's old parameter

**How it showed.** Clopath synapses went on learning after `E.set(A_LTP=0, A_LTD=0)`, so a fork or a resumed run differed from the live one.
A new `c_initial` in a stage was taken and did nothing, and a parameter that both `initial` and synapses read could not change.

**Found by.** An independent review of live edits.

**Cause.** Synapses have their target's parameters compiled in. A list that was kept by hand said which parameters must not be edited in place, and it lacked those.

**Fix.** The check notes in each population which of its parameters it has built into projections. Only the others are edited in place, or can count as mere initial values.
A synapse's parameter that only its `initial` reads now counts as an initial value, as a neuron's does.

**Test.** `tests/package/test_edits.py`, and the random scripts, whose synapses read their targets.

**Cost.** Such an edit takes a commit.
