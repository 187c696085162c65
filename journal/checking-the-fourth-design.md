# Checking the fourth design from outside

Someone who had not written it tried to break retiring, repeated scripts and closed loops, from the design and the manual. All ran on one host, which mostly had
two to six times as many busy threads as cores. No real machines took part.

## What was tried

| check | how much | wrong spikes or lost runs |
|---|---|---|
| `tests/repeating`: random scripts of nine lines, killed four times and run again from any allowed line | 300 seeds | none |
| mirrors after random extensions, changes, overwrites, restores, removals and backups, copied in five ways | 930 reads | none: each gave one history or an error |
| three clients that overwrite, restore and free one store at once, killed at random | 48 stores | none |
| stores of formats 1 to 3, retired four deep and restored | one of each | none |
| S3 behind a proxy: odd prefixes, tokens that expire at any call, redirects, false dates, versioning | 33 cases | none |
| random scripts on a living `Simulation`, held to themselves on other ranks, run again, repaired and forked, and to the release before | 48 seeds, twice | the two below |
| the campaign | at 79140358: 16 scenarios, 3 of them on S3, with 319 faults. 2,400 commits, 30 million rows and 7,500 rounds of a loop were compared | none |
| the campaign again | at fdc2c2da: 19 scenarios, none on S3, with 214 faults. 608 commits, 27 million rows and 4,700 rounds of a loop were compared | none |

The second pass has the new path for STDP, but not the scrambling of value streams, which came later. Its three scenarios on S3 never began: Ceph does not start
with 5% of the disk free. `many` and `forty` have not been run on format 4.

## What it found

| find | by |
|---|---|
| Weights of a list that a script had set were lost at the next `model.set`. A repair of such a run failed | living scripts |
| `simulation.weights()` came in another order when the script was run again | living scripts |
| After one machine had been stopped, the loss of all ended the script, where it should only wait | the campaign's `loop` |
| A sweep with a bare parent did not find its retired runs | repeated scripts |
| A differing stage that was killed while it computed its past left half a run among the retired ones | repeated scripts |
| A store that had lost both `headers` and `log` began again from 0 without a word | by hand |

Random faults found one of these six. The others came from scripts that do one thing in two ways and compare, which is also far cheaper.

## What follows from the rules, and may surprise

If a warm-up is lengthened from 50 to 80 ms, a fork or a sweep that exists with a bare `--from` stays at 50 ms, also with `--overwrite`. It warns. The campaign's `edits` took
that for a wrong row at first, and now names the time, as the manual advises.

## Wrong guesses

The first version of the repeated scripts read every store in a sweep's folder, and so also those of an earlier sweep. It also began the next attempt while a killed sweep still held its lock.
Both looked like faults of the product.

## Fault tests whose limit, timing or workload changed

A reading of the diff against 7a0b10e0 found four. They were made strict again later, as the second table says.

| test | change | why |
|---|---|---|
| `lopsided.rs`, the dead end of a stopped machine | The dead end is set before the stop. Eight moments are tried, and one must meet it | It failed when the number of store calls moved its phase. Its time limit is the same |
| `forks.rs`, a fork beside a copy that was given up | The parent stops at step 20, not 600 | A fork now names its step. A parent that goes on has a test of its own, but without the dead copy |
| `replacement.rs` | A late deletion need no longer take the next run's first record | Runs no longer share that key |
| the campaign's `course.py`, a fork of a live run | It may take 150 s to begin, not 60 | It now forks at any step, which may be computed again. A state that was kept should get 60 s again |

| test | now |
|---|---|
| `lopsided.rs` | The first order is back: stop, then the dead end. The phase was a wrong guess, since none of eight met it. What had moved was who leads, and only a follower's rank steps after the stop. Each of eight seeds with that leader must meet it |
| `forks.rs` | The parent goes on to 600 again, beside the case with 20. If the wait outlasts its state, both machines must turn to computing that, within the same limit |
| `replacement.rs` | Some schedule must have a late deletion of the removed run land after the next run has begun |
| `course.py` | 60 s from the latest commit, and 150 s only from an earlier time, which is a new case |
