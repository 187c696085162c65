# Switching `learning` is an event

**Decision.** A saved state says whether its drifting weights were learning. If it is loaded into a network with the other setting, all synapses of that projection are taken to the step of the switch under the old setting, and their clocks are set.
Like an assignment, that happens just before the next step.

## The problem

A synapse keeps its variables as its last event left them, and drifts from there. So a new setting reached back to each synapse's last event. To undo that, a frozen synapse saved the `w` from which learning would have led to its weight.
That inversion failed in three ways:

| model | what happened at the switch |
|---|---|
| `w` decays within 3 ms | the saved number was out of range, and the weight went to its rest at once |
| `w` moves away from a point | the saved number had no digits left after 36 time constants |
| another variable follows `w` | it saw the imagined drift: 12.49 in the place of 10, at a time constant of 100 ms. When learning was switched off, it saw the weight stand still too early |

## The options

| option | why not, or why |
|---|---|
| Invert the drift, and set the clocks every 2 s | What we had. It cannot be right for a follower |
| Switch as the state is loaded | A script that sets `learning`, reads, and sets it back would add two events that a resumed run lacks. A read would change bits |
| **Switch before the next step** | Chosen. Until then the state is read and saved under its own setting. A preview switches only the rows that it puts back afterwards |

Each model with a drifting weight compiles its idle event for both settings. The inversion, its extra value for each frozen synapse and the pass every 2 s are gone. A commit has 4 bytes more for each target.

When learning is switched off and nothing follows `w`, no clock is set, since none has to be. So the commonest use, a frozen fork of a trained dopamine network, keeps its bits. After a switch to learning the last bits differ from those of numerics 8.

## States of numerics 7 and 8

They do not say their setting, and it cannot be told from their numbers: the inversion often comes back to the bit. So a fork notes in its header which of the parent's projections were frozen. A state without either is taken to have the setting of the model that loads it, as those releases did.

## Found on the way

A new weight without a derivative set no clock either, so a variable that follows it saw the new weight since its last event. Such an assignment is now an event too.

## Tests

`tests/package/test_learning_switches.py` holds random rules with random switches to an event loop with matrix exponentials. Stages, a closed loop, `change_at` on two ranks and forks give the same bits. The engine's random models have a relaxing weight with a follower, and its random edits switch `learning`.

## An independent test

Another event loop was held to random switches and assignments, with a modulator and with partly and wholly axonal delays. Stages, a closed loop on two ranks, forks and replays had to agree to the bit, also under a `deliver_interval`. All 70 cases agreed.
A NaN that a later event replaces ended 6 runs on three machines that had lost a rank, as it did on one machine. Two faults showed only in cases that were made for them:

| fault | cause | now |
|---|---|---|
| Under a `deliver_interval`, `w` jumped from 100 to 103 at a switch within the latency after an interval's end. All layouts agreed in that, and numerics 8 had been right | Such a synapse's clock is ahead, so the switch passed it over. A read then went back from the clock under the new setting | It goes back under the old setting and returns under the new one. Its clock has to stay, or it would take its target's spikes twice |
| A fork from the very start of an old fork could keep the old jump | No record says whether the grandparent was learning | Refused, with the grandparent's name. Its store may be gone or hold another run, so we do not look there |
