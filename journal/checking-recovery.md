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

## Later: moves without saves, slow stops and kept states

The checker of this round wrote the kept states, and none of the rest of the protocol. Again all ran on one busy host.

| promise | fault | what is compared |
|---|---|---|
| a loss around a move is a recovery (G2) | the joiner, the leader or any machine is lost 0 to 2 s after a handover, two to five times in a row, with long windows | as above, and no machine goes back |
| a stop waits for a save that makes progress (S1, S4) | each part takes up to 15 s to create | the last commit has every step that was reported |
| each state that is asked for is kept (K1) | losses, stops, power cuts, repairs, changes and forks | the list of states; a replay from each; forks from five |
| a rank's threads go on while it sends (B1) | losses and broken links, with 2 to 4 threads a rank | every commit, and every bin of a summed current |

| build | scenarios | faults | recoveries | commits compared | wrong or lost |
|---|--:|--:|--:|--:|---|
| edb69e6c | 6, with `many` and `forty` | 182 | 56 | 284 | none |
| db5ba171 | 32, three on S3 | 512 | 321 | 3,417 | none |
| shortly before e9d68ce7 | 20, three on S3 | 314 | 180 | 866 | none |
| shortly before 1956cae6 | 2 | 44 | 43 | 119 | none |
| 165d3ed6 | 20, one on S3 | 280 | 191 | 2,488 | none |
| 6da5de7f | 24, two on S3, with `many` and `forty` | 367 | 176 | 657 | none; G13 twice under tight memory |

No machine said that it went back to a commit. Of the losses, 53 came just after a move, where going back would have been a finding. Four stops took more than 25 s, and lost no step.

One more pass, on aa491b93, had 535 faults and listed no finding. Its author left no report, so its scenarios and its other counts are not known.

Three scenarios on db5ba171 reported other signals. The judge had compared a fork's parent beyond the end of the undisturbed parent. With that mended, the same build and seeds gave no finding.
With a planted difference of 0.5 pA in the undisturbed run, the judge complains of commits, readers, signals or weights, and the forks of kept states.

Apart from the campaign, these found no wrong answer on 2d68a730:

| what | against |
|---|---|
| 282 models on 1 to 3 ranks of 2 to 4 threads, three layouts each | one thread: spikes, samples, and for small ones every column of the state. Of several neurons that become NaN in one step, several ranks may name another |
| narrowed states | a decoder that was written from the format's description alone |
| 21 systems of equations: forced, stiff, degenerate and piecewise | SciPy |
| 250 models whose `iaf_psc` neurons are set and changed while refractory | e3e709c5 |
| 120 pairs of laws for weights and delays, 96 million synapses | SciPy's distributions, by Kolmogorov and Smirnov's test |

The reader in `docs/store-format.md` was wrong for stores with signals, and for parts that had outlived their epoch. No test ran it, and now one does.

## Later: after the rules of numerics 9

All 66 scenarios ran with the seed 7719 on fb868d98, up to eleven at a time and partly beside the whole test suite. In 63 nothing was found. The 65 that ended had 2,013 faults.

| scenario | finding | cause |
|---|---|---|
| `restore`, `s3-restore` | A paused `--overwrite` woke and retired a later run. On S3 the checker then compared the wrong run, and did not end | The scenario demanded a refusal by dates that has been deleted. [It was replaced](checking-changed-tests.md#the-campaigns-scenario-restore). Its first replacement passed on both stores. The final one passed on a directory, with ten such launches |
| `clocks` | One machine died of SIGSEGV as it exited, after its stop had been committed | The kernel's report shows a semaphore of the C library in unmapped memory. That fits libfaketime's, as [seen before](promises-at-format-3.md). It was not traced further |
