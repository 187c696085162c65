# Recording any variable

**Decision.** Each recorded variable has its own samples and its own kind of section, so a reader fetches only what it wants. Named
expressions are worked out when a sample is due.

**The problem.** A sample was a step, a neuron and a voltage. Models made of equations have conductances, gates and currents that people
need to see, and old stores had to stay readable, with their digests.

**Options.** These were reasoned about, and only the last was built.

1. A variable's number in each sample. That makes a sample 24 bytes in memory in the place of 16, which shortens the default window of
   every run that records many voltages. And a reader of one variable would decode all the others.
2. All variables of a neuron in one wide sample. But each variable has its own neurons and its own interval, as a slow `w` beside a fast `V_m`.
3. A list of samples for each variable, and a kind of section for each. A reader already chooses sections by their kind, so it fetches only
   the variable that it wants. `V_m` keeps the old kind and the old digest, so a store of voltages has the same bytes as before.

A variable's number is its place among the sorted names that the model records. It is not written down anywhere: a store holds its
model, and a store's recording never changes. A fork may record other things, and is a store of its own.

**Expressions.** A named expression such as `I_syn` is worked out from the state when a sample is due, by a small program of its own, so it
costs nothing in the steps between. The price is that it cannot depend on what is gone after the step: input currents and random
numbers. The other way, to save it as state, would have made the state depend on what is recorded, and a fork could then not record more.

The `iaf_psc` kernels add input one step late, so [a sample of their currents looks ahead](bugs/a-recorded-current-was-too-low.md).
