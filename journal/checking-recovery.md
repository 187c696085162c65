# Checking recovery by replay from outside

Someone who wrote none of the protocol, the store or the engine extended the campaign to recovery by replay, and ran it. All ran on one host, which had up to six times as
many busy threads as cores. No real machines took part.

## What the campaign learnt

| promise | fault | what is compared |
|---|---|---|
| survivors keep their work (G2) | one machine or the leader is lost in a calm run | the next epoch is a recovery, and no machine goes back |
| a window that is half saved does no harm | one or two losses while parts take seconds to write | every commit, with a run without faults |
| a recovery may itself be struck | a loss, a dead rank, a cut or a stop during it; two losses at once | the same |
| learning is replayed exactly | all these, on networks with STDP and with dopamine | digests of the weights |
| spikes need not be recorded | all these, on a network that leaves some out | the digests |
| signals do not depend on failures | all these | every bin |
| a closed loop loses no input | a second loss before the first is mended | every round |
| `replay` gives what was recorded (B1) | after each scenario with samples | one neuron's voltages |

## Passes

| build | scenarios | faults | recoveries | compared | wrong or lost |
|---|--:|--:|--:|---|---|
| ac3d0dae, before the new recovery | 6 | 224 | | 252 commits, 22 million rows, 185 reads of weights, 13,537 rounds | none |
| 6ca74ccb | 6, one on S3 | 96 | 61 | 191 commits, 11 million rows, 230 reads of weights, 21,178 rounds | none |
| shortly before f0a4e929 | 12 | 334 | 232 | 4,182 commits, 53 million rows, 468 reads of weights | none |
| 88894055 | 12, one on S3 | 276 | 183 | 624 commits, 43 million rows, 448 reads of weights, 11,651 rounds, 17,706 bins | none |

No machine said that it went back to a commit in the last three. Only 13 of their losses came in a run so calm that going back would have been a finding.
After a worker's loss the next commit took up to 12 s on that host. Once a loop's script or its ranks took 24 s to end after a signal, and the cause is not known.

Apart from the campaign, `replay` was held to the record of 120 random models with edits, forks and synapses as equations. All 560,346 samples and 94,171 weights were equal.
So were 84,263 bins of signals in 158 random scripts: to the bit on other ranks, threads and windows, and within rounding to sums of the recorded samples and spikes.

## One promise was broken

In the first pass, the scenario `unequal` read its state from the store three times on a join or a new plan, against G13, and once in the last. Its machines have little memory, and that a handover
then goes through the store is [known](../docs/known-issues.md). The judge says so beside the finding, but cannot tell whether that was the cause.
