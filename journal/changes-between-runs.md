# A change between runs is a record with the whole new model

**Decision.** A `change` record holds the committed step and the whole model for the steps after it. Each epoch names the change that it
simulates. One launch runs one model, and setting a variable is part of a model, as an assignment with a time.

## The problem

PyNN promises that a script can run, set something, and run on. `--from` allowed only another stimulus, and made a new store each time, so a
script with a hundred callbacks would have left a hundred stores, none of which could be verified as a whole.

## What was chosen, and what was not

- **The whole model, not a patch.** A patch is smaller, but a launch would have to read and apply all of them, and the meaning of a path such as
  `populations.*.params.I_e` would have to stay fixed for ever. With whole models a launch reads one record, the existing comparison of two
  models decides what may change, and the store interprets nothing. The price is a copy of any long arrays for each change.
- **Epochs name their change.** That one number does three jobs. A machine that still has the old model cannot begin an epoch or commit, whatever
  it believes. A checkpoint of the log that forgot a change contradicts its own epoch. And the model of any old step is found by the search
  that was there already: step, commit, epoch, change. The first draft kept a list of all changes in the summary instead, as for repairs, and
  nothing would have noticed a checkpoint that left one out.
- **The launch says the time.** With a bare "this model may differ", a script that is run again after a crash would make its second change at
  whatever time the store had reached. With `--change-at`, the same command is either the same run or refused.
- **A variable is set by the engine, inside the step.** Rewriting the saved state would have needed a new kind of part, and a special case in
  every path that loads state: a resume, a handover, a fork and a repair. An assignment is a function of the step, like a current, so those know nothing of it.
- **A spike in flight takes the weight of the model that delivers it.** Spikes in flight are saved as spikes and delivered again, so this is what
  happens by itself. NEST's choice, the weight at the time of sending, would need both models for the length of the longest delay.
- **A list may replace a rule or another list only if it has the same synapses and delays.** With other delays a spike in flight would arrive
  twice or never. A list's digest covers its weights too, so both wirings are listed once and compared without them.
- **What is recorded cannot change within a store.** Readers, exports and `verify` take it from the genesis, and variables are numbered by it.
  The PyNN backend continues in a further store instead, and joins the two when it reads.

## What a further run costs

A script ran 100 neurons for 10 ms, 400 times. These are from a machine with about as many busy processes as cores, or more.

| | a further run |
|---|---|
| at first, with one interpreter for the tether and another for the command | 150 to 220 ms |
| with one interpreter for both | 33 ms, or 41 with a change; 67 ms by the hundredth run |
| with that interpreter started ahead, and old epochs' empty folders removed | 26 ms, or 29 with a change; at best 21 |
| the same with half of the cores free | 22 ms, with or without a change |

The aim was 20 ms, and has not been shown. Since then a single rank is sized without a pool of threads, which leaves 15 threads and processes of 46 to start.
The growth came from listing `state/`, where each launch left the folder of its epoch. What is left is the
launch itself, which takes 17 to 30 ms there without Python: an epoch, the build and a commit, each made durable. [A loop's steps need none of these](staying-alive.md).
