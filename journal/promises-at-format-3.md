# The promises as they stood with the store's format 3

This is the record of their checks up to 7a0b10e0. [The guarantees](../docs/guarantees.md) are today's promises, and keep these ids but for a few: their B13 is N1 here, B16 is B13, I3 is I1, and their M3 and R10 say more. A promise counts as broken for one case, however rare,
and one that was reworded after a failing run stands here in its first strength. [The known issues](../docs/known-issues.md) say how to avoid what is broken.

| outcome | means |
|---|---|
| **kept** | it held throughout *the campaign* below, or in the trial that is named |
| **broken** | a case is known. Unless another source is named, [`tests/known_issues`](../tests/known_issues) shows it |
| **mended** | it was broken, and the cases that showed that at e943d4d pass at 629b882. Cases that were found later are left to the project's tests. Nothing else was checked again |
| *not checked again* | it held at e943d4d. Since then only the project's own tests have looked at it |

## The campaign

[`tools/faults/campaign`](../tools/faults/campaign) makes each machine a process in a network namespace of one host, with a store on ext4 or on Ceph's S3. Clients read all the while,
random faults strike, and all that anyone was told is held to an undisturbed one-process run. As root, after `make build package` and `tools/ceph/unpack.sh target/ceph`:

```sh
.venv/bin/python -m tools.faults.campaign --jobs 4 --seed 2   # all scenarios, in about 30 minutes
PLANT=populations.A0/I.params.I_e=0.001 .venv/bin/python -m tools.faults.campaign mixed --seconds 10
```

The second gives the undisturbed run a slightly different model, and B1, B5 and R2 must then fail. The first exits with 1 when it meets a known issue, so CI does not run it.

| commit | runs | of those on S3 | faults and edits |
|---|--:|--:|--:|
| 14c60af | 45 | 7 | 1,248 |
| 7dc66ee | 23 | 4 | 765 |
| 8ccf436 | 4 | 1 | 112 |
| 69ff996 | 16 | 2 | 551 |
| b84539e | 8 | 1 | 220 |
| 27d77f7 | 5 | 1 | 70 |
| c18e54b | 50 | 4 | 1,404 |
| 629b882 | 42 | 5 | 1,301 |
| 5525d0a | 3 | 1 | 62 |
| 147c07d | 21 | 3 | 489 |
| cb54c9e | 12 | 0 | 279 |
| c859120 | 55 | 6 | 1,949 |
| 164250b | 42 | 5 | 1,322 |
| 59ab0a9 | 54 | 7 | 1,871 |
| 31982bd | 42 | 5 | 1,376 |
| e48eff1 | 94 | 11 | 3,067 |

These runs had 1 to 40 machines. From c18e54b on, over 12,000 commits, 5,000 readings of the weights and 360 million rows were compared. No spike, weight, digest or row was wrong in any run, and no commit was lost.
Each commit had other seeds, but for repeats of a finding, and only 14c60af, c18e54b, 629b882, c859120, 164250b, 59ab0a9, 31982bd and e48eff1 had every scenario of their time. The host often had five times as many busy threads as cores, so its times are upper bounds. The single trials
were made at 14c60af or 7dc66ee. Three machines crashed as they exited, in a semaphore that only libfaketime uses. One scenario at c18e54b is not counted: all its processes ended at once, the recorder too,
for a reason that was not found, and its seed passed at 147c07d.

At c859120 a tester with a recorder and a checker of their own added 1,103 faults in 36 runs, 21 of them on Ceph behind a proxy that delayed and failed requests. No spike was wrong there either. But testers who read the code for
likely cases found 25 bugs that no random fault had shown, wrong answers and lost data among them. [The journal](bugs/README.md) has each, and an outcome below that says *mended* of one means that its case now passes.
At 59ab0a9 another tester added 2,254 faults in 139 runs of random models, and 79 on CephFS, again without a wrong spike. Reading the code gave 21 more finds.
At e48eff1 that checker added 1,109 faults in 61 runs, with nothing wrong or lost. Three testers made 19 finds by reading.

## B. The foundations

| id | promise | outcome |
|---|---|---|
| B1 | The same seed and model give the same spikes to the bit, for any number of processes and across any crashes and restarts. | **kept**, also with damaged frames and beside the processes of a replaced run. A connection list that changed under a live run broke it at c859120, and is mended |
| B2 | The same holds for the connectivity. | **kept** for the plastic weights, and in one trial of `synapses --digest` on 1, 7 and 100 ranks. See B1 |
| B3 | A window counts as saved only once all its spikes and state are durable. | **kept** through cuts of the disk's power. The case of a file system that has failed and gone read-only is mended, by the project's tests |
| B4 | After a crash the run resumes from the last commit, and no spike is lost or repeated. | **kept** |
| B5 | Readers get output strictly in order of simulated time, and only from committed windows. | **kept**, also while the run is replaced |
| B6 | With processes out of reach the run pauses or refuses, and never advances on partial input. | **kept** |
| B7 | Each process builds its own synapses from the seed, with no messages while it builds. | **kept** in one trial at c859120 |
| B8 | At scale, tiny messages do not swamp the computing: spikes travel in batches, by direct sends or by groups. | **kept** in one trial at c859120, on 16 ranks only |
| B9 | At scale, no table that grows with the whole network exhausts a process's memory. | **mended**, by the project's tests |
| B10 | At scale, one busy area or one paused machine does not stall all processes at the next exchange. | **kept**, also with a busy area that feeds nobody |
| B11 | The lab's model (8 million neurons, 80 billion synapses, 1,024 processes) builds in under 2 minutes, and a biological second takes under 10. | *not checked again* |
| B12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | **broken**: no spike or weight was wrong in the campaign, but see T1, and the known issues of requeued jobs |
| B13 | A node that comes back with an old or empty disk catches up before it votes or answers. | **kept** |
| B14 | Data that was confirmed as saved is never lost. | **broken**: nothing was lost in the campaign, but see M2, M3, M5 and N1, and the known issues of requeued jobs. A record that one damaged answer of S3 got deleted, at e48eff1, is mended |
| B15 | Data that cannot be replaced is never lost: the log, a fork's first state, copies of lists, notes, the user's own files in a store. | **kept** in the campaign. A slow machine deleted the copy of a list at 59ab0a9, and a note could be lost. Both are mended, by the project's tests |

## R. Results

| id | promise | outcome |
|---|---|---|
| R1 | Threads, ranks, plan, placement, exchange, pattern, window length and mode of synapses change no bit, and may differ at each launch. | **kept** |
| R2 | Plastic weights are the same to the last bit for any layout and after any crash. | **kept** |
| R3 | Short-term plasticity, failing synapses and NMDA give the same results for any layout and after any crash. | **kept** |
| R4 | Samples, weight traces and histograms are those of an undisturbed run. | **kept** |
| R5 | A change of the model is part of the log: the same on any layout, resumed by the same command, and repairable. | **kept** |
| R6 | A fork (`--from`) begins at the parent's last commit, keeps its own copy of that state, and resumes even if the parent is moved, extended or deleted. Another parent is refused. | **kept** in forks of live runs. A fork whose parent was extended resumes as promised, and warns |
| R7 | A trial repeats the same network with other noise, and outlives a crash. | **kept** |
| R8 | MPI and TCP give the same spikes, and a run begun on one resumes on the other. | **kept** in `make test-mpi`, `make test-mpich` and `make test-slurm`, and not checked under the campaign's faults |
| R9 | No result depends on a clock, a timeout or a hint. | **broken** only for the first window of a new `rate_limit` or `--window`, if its earlier spikes were not recorded or are very many. Spikes were the same with skews of up to a day, jumps of clocks, blocked UDP and a timeout of 0.3 s |
| R10 | A resumed Python `Simulation` or PyNN script returns finished stages at once, and what a stage returns ends with that stage. | **kept** for edited scripts in the campaign, and its other cases are mended |
| R11 | NEST's neuron models have its names, units, defaults and spikes, but for the listed differences. | **mended** |
| R12 | Own equations, units and solvers do what the page says. | **mended** |
| R13 | Connection rules, distributions, stimuli, overrides and `--scale` mean what the page says. | **mended** |
| R14 | Rules and masks in space mean what the page says. | **mended**, in part by refusals |
| R15 | The learning rules follow the page's formulas. | **mended** |
| R16 | Short-term and NMDA synapses follow the page's formulas. | **mended** |
| R17 | Statistics equal Elephant's, in bounded memory, on live or finished runs. | **mended**, by the project's tests |
| R18 | PyNN scripts run as with NEST but for the listed differences, and all else is refused. | **kept** in the tests of the backend; not checked from outside since its seeds changed |
| R19 | SONATA circuits load as in PointNet, and all else is refused. | **mended** |

## D. Durability and the store

| id | promise | outcome |
|---|---|---|
| D1 | The log has no gaps, its records never change, and only the latest epoch commits. | **kept**. Versioning that was turned on under a live run on Ceph broke it at 59ab0a9, and now ends the run. So did a damaged answer of S3 at e48eff1, which is mended |
| D2 | Garbage collection deletes only what no later log can need, however stale the collector is. | **kept** |
| D3 | Damage to a committed part is found by its checksum and never passes for data. | **kept**. A damaged copy of a list passed at c859120, and is mended |
| D4 | `verify` is safe beside a live run, and exits with 1 only if something is damaged or missing. | **kept**. One damaged answer of S3 had a sound store called damaged at e48eff1, and is mended |
| D5 | `verify --repair` computes damaged windows again, takes them only with the committed digest, and may run beside a live run. | **kept**, also when the run is replaced meanwhile. The hang beside a run that loads, at c859120, is mended |
| D6 | A store that has lost its log, or the end of it, is refused. So is one without conditional writes. | **mended**, also for a store of one window, a purge that leaves only the last commit, and a move that is cut short. Kept in trials for a lost end and a lost start |
| D7 | A checkpoint of the log that is missing, old or damaged only costs time. | **kept** |
| D8 | Heartbeats may be lost or garbled, and deleted objects may come back, at no cost but time. | **kept** |
| D9 | A store can be copied (log first) or moved, and read without Ranvier. | **broken** for a mirror that mixes two branches of a run. Kept for stores that were moved or copied while live, and for the page's reader |
| D10 | A failure loses at most the window in progress and the one being saved. A window lasts about a second, or as long as a save. | **kept**: where nothing failed, areas that nothing joins or that only listen never went 10 s without a commit when one got busy |
| D11 | A run outlives any one S3 gateway if several are listed. | **kept** when one is killed. One that Ceph had fenced broke it at 59ab0a9, and is mended |
| D12 | `kill -9`, or a power cut of all machines, leaves a store that the same command resumes, on any number of machines. | **kept**. The disk that a killed save filled, at c859120, is mended |

## V. Readers

| id | promise | outcome |
|---|---|---|
| V1 | `--from` and `--to` select from < time <= to, and two adjoining ranges share and miss nothing. | **kept** |
| V2 | A reader gets all of its range that was committed when it asked. | **kept** |
| V3 | `--follow` may start before the run, lasts through crashes, resumes and outages of the store, and ends at the run's end or `--to`. | **broken** if a longer launch is down when a shorter one ends, and they have shared no epoch. Otherwise kept by the command, also through unmounts. Python's case is mended, by the project's tests |
| V4 | The weights of a live run are all of one commit, whose time is told. | **kept**. The moment between a short launch's end and a longer one's next epoch is mended, by the project's tests |
| V5 | Exports and reports work on live, stopped and finished runs and see committed windows only. A file appears whole or not at all. | **kept**; interrupted exports are mended |
| V6 | Python's readers give the same as the command. | **kept** for spikes; the other cases are mended |
| V7 | A command that reads fails only while the store is away. | **kept**. A repair now waits for a store that is away, by the project's tests |

## G. Going on under faults

| id | promise | outcome |
|---|---|---|
| G1 | Once faults stop and enough machines are left, the run finishes, even if a partition stays. | **broken** by the proxy of G9. Otherwise kept, also with machines of 1 MiB to 2 GiB side by side. Two runs on the overloaded host committed every second, but outlasted the campaign's patience. A list that hung and a disk without room for a record are mended |
| G2 | When machines are lost, the leader among them, the next commit takes 2 to 4 s plus a rebuild and a window, whatever came before. | **mended**: medians of 2.4 to 4.5 s in the campaign, with the rebuild and the window, and at worst 12 s on the overloaded host |
| G3 | Lost hints or blocked UDP evict nobody. A loss is then found through the store, in 8 s. | **kept** as to evictions |
| G4 | A machine that pauses again and again is left out for longer each time. If it is needed, its timeout doubles up to 64 s. | **kept** as to results and progress; the growing times were not measured |
| G5 | A killed process whose host lives is given up in half the timeout, or at once by a machine on that host. | **kept**: with a timeout of 20 s, always within 14 s |
| G6 | A rank that dies, is silent or hangs in one thread is replaced. Six deaths without a commit end that machine, with the reason. | **kept**: ranks that were killed or stopped were replaced. The case of a healthy one that was taken for hung is mended |
| G7 | A brief pause ends no epoch: the run waits, and `status` names the rank. | **kept** |
| G8 | A machine that returns or is added joins after the next commit. | **kept** as to joining, also after its store works again; the commits until then were not counted |
| G9 | When ranks cannot reach each other, one side goes on, and the other is tried ever more rarely. | **broken** behind a proxy that closes every handshake in good order. Otherwise kept, also on S3 with a machine that drops all large packets. Handshakes that were reset, at e48eff1, are mended |
| G10 | With too few machines spares step in. Without any, the run waits and says for whom. It never commits with fewer than `--min-machines`. | **kept** |
| G11 | Losing a machine that stands by costs nothing unless it leads. | **kept** in one trial at c859120 |
| G12 | A slow store makes windows longer and the run no slower. | **broken**: a save of several machines can take six times as long if the store turns slow in the middle of it |
| G13 | A new plan or a join computes no step twice, and reads no state from the store. | **broken** where `--memory` leaves no room for a handover, also in the campaign. Otherwise kept, also with spares |
| G14 | When the store is very slow, away or full, ranks halt within bounded memory, the reason is shown, and nobody is evicted. | **broken**: nobody was evicted in the campaign, but from another host `status` shows no reason while a bucket is full. The case of a frozen file system is mended |
| G15 | A machine whose parts do not reach the store, or that loses only the store, is left out after 16 s. | **broken** as to the time, for a quota on a slow store: with calls of 0.4 to 1.5 s, the run stood still for 50 to 174 s. The endless waits are mended. At 59ab0a9 the next commit came after 12 to 28 s, and after 39 s with syncs that hung |
| G16 | A second launch of a one-machine run stands by, and takes over. | **kept** in one trial. The machine that then waited for itself, at c859120, is mended |
| G17 | Machines launched with different durations each leave at their own end. | **kept** |
| G18 | Clocks need not agree, with each other or with S3. Only `status` on a directory judges a heartbeat's age by its own clock. | **broken**: see M5 |
| G19 | A run with fewer machines than it was launched for says so: in a warning, in progress lines, in `status` and in the summary. | **kept** in one trial at c859120 |
| G20 | A fault of a network, a process or a store is no error: the run waits or begins a new epoch, and says so. A panic is a bug. | **kept** from 8ccf436 on. At 14c60af machines exited with 1 if their directory was unmounted for a moment. The exits over connection lists, at c859120 and 164250b, are mended, and so are those of 59ab0a9: a fenced gateway, and a program that was replaced. So is that of e48eff1, over a bit that flipped on its way to or from S3 |
| G21 | Under MPI a dead or hung rank ends the job with a message, and the store is intact. Slurm's requeueing resumes. | **mended**, by `make test-mpi`, `make test-mpich` and `make test-slurm`, and not checked under the campaign's faults |
| G22 | A new run waits a minute for its machines, and a latecomer joins. | **kept** in one trial: the first commit came after 62 s, and the latecomer had joined 3 s later |
| G23 | A machine stays within the memory that `plan` gives and `--memory` allows, whatever the window, the duration or the store's speed. | **broken**: with STDP from neurons that fire rarely. The old cases are mended |

## S. Stopping and exit codes

| id | promise | outcome |
|---|---|---|
| S1 | On SIGTERM or SIGUSR1 a machine commits the window in progress, and waits up to 25 s for that. | **kept** at any moment, whoever leads, in handovers, and with a command that lags behind its ranks. Stops were not judged if another fault had struck the window |
| S2 | S1 also holds when all machines are stopped at slightly different times. | **kept**, for any subset of the machines and gaps of up to 1.5 s |
| S3 | After a stop the others need no timeout. | **kept**: no machine that had left with its window committed was then given up as silent |
| S4 | A stop ends within 25 s with exit code 75, also while building or loading, and its last line names the last commit. | **broken** for a sweep whose stderr is blocked. Kept by `run`, also in the first moments of a launch. Stops of 29 to 35 s on a store that hung, at c859120 and 164250b, are mended |
| S5 | Ranks ignore these signals, so they may be sent to the whole job. | **kept** |
| S6 | Ctrl-C exits at once with 130 and leaves no process. After `kill -9` the ranks die too, even stopped ones. | **kept** in running jobs. Ctrl-C during a leader's plan is mended |
| S7 | Exit code 0 means that the end is committed. 1 comes with one message that says why, and 2 means a wrong command line. A reader whose pipe closes exits with 0. | **kept** |
| S8 | The same command resumes, a longer duration extends, and a finished run or a shorter duration does nothing. | **kept** |

## T. Status and progress

| id | promise | outcome |
|---|---|---|
| T1 | `status` says `running`, `waiting` (and why), `finished` or `stopped`, as it is. | **broken**: with `--json` it says `stopped` of a live run on another host that is cut off from its store, or whose bucket is full. Garbled heartbeats, a new secret and a frozen file system are mended. Kept with a full disk and with any skew of clocks |
| T2 | What `status`, progress events and summaries call committed is in the log, never goes back, and has the undisturbed run's counts and digest. | **kept** |
| T3 | `status` names the rank that holds the others up once it has been silent for a second. | **kept** |
| T4 | `--progress json` writes one object a line, with the documented fields. Errors and the note of a stop stay plain text. | **kept** as to the fields that the campaign reads |
| T5 | The summary's `finished`, `committed_ms`, `simulated_ms`, `machines_used` and `fewest_machines_used` are true. | **broken** for `simulated_ms` of a launch that stood by. Kept for `finished` and `committed_ms`; the rest was not checked again |
| T6 | Every launch that takes the run further is recorded, with its user and command. | **kept** in one trial of five launches |

## M. Removal

| id | promise | outcome |
|---|---|---|
| M1 | `remove`, `--overwrite` and `prune` delete only what a run makes. Other files stay. | **kept** |
| M2 | A live run is not removed or overwritten, even with `--force`. One whose machine fell silent is refused without `--force`. | **broken**: `--force` deletes a live run on another host that is cut off from its store. Heartbeats that were deleted or garbled, and a renewal of the secret, are mended. Kept with any skew of clocks |
| M3 | `--overwrite` removes only once the model and the options have passed their checks, and is refused with several machines. | **broken** if a policy on S3 protects single objects. Kept for six bad options in one trial. A launch whose ranks cannot start is mended, by the project's tests |
| M4 | A removal that is cut short can be repeated. | **kept** |
| M5 | `prune` keeps live runs, other users' runs, runs with a note, and stores that it cannot read. | **broken**: live runs were kept in the campaign, but a new run can seem old if the one clock of its disk was far behind |

## X. Security

| id | promise | outcome |
|---|---|---|
| X1 | Only those who know the run's secret can join its ranks. Strangers and stale ranks are hung up on, and their connections are bounded. | **broken**: garbage and idle connections did no harm in the campaign, but a fast flood can get a building machine evicted |
| X2 | Hints are signed, a replay keeps no dead machine alive, and nothing in a hint is believed. | **kept** for garbage; replays were not checked |
| X3 | Only writers of a store may read its `secret`. | **broken** if each new secret is opened and closed again unseen, which the simulation shows. Kept in one trial with `chmod` |
| X4 | A run on one machine listens only on loopback. | **kept** in one trial |
| X5 | A receiver checks a whole frame before it uses any of it. Garbage in a ring breaks that link only. | **kept** for bits that flip over TCP; rings were not checked again |
| X6 | A store that its group may write stays so, whatever the umask. | **mended** |
| X7 | A report needs no network. | **kept** in one trial: the page names no address, and fetches nothing |
| X8 | Running a colleague's model or store starts none of their programs, and reads, changes or publishes no file outside it. | **broken** in a container without root, where a colleague's link can have a new file written into a folder of yours. The other cases are mended |

## I. Refusal of bad input

| id | promise | outcome |
|---|---|---|
| I1 | A store with another model, seed, trial, parent or numerics version is refused with what differs, and nothing is written. | **kept** for another seed and for edited scripts; the other cases are mended |
| I2 | Bad input, and a model too large for its one machine, are refused with the place and the fix before anything is written. | **broken**: see G23. The old cases are mended |
| I3 | `--change-at` must be the time that the store has come to, and only the listed things may change. | **kept** beside paused machines; the other cases are mended |
| I4 | Launchers that would run copies side by side, and machines that share an address, are refused or warned of. | *not checked* |
| I5 | Runaway activity (`rate_limit`), weights and numbers end the run with an error, and what was committed stays sound. | **broken**: a new limit can miss unrecorded spikes in its first window. Kept for NaNs on several machines, while one is paused, killed or stopped |
| I6 | The limits (fewer than 2^32 neurons, delays of 65,000 steps, 4 x 10^9 steps, weights 10^8 apart) are enforced. | **mended**; planning the largest model by the project's tests |

## W. Sweeps and the catalog

| id | promise | outcome |
|---|---|---|
| W1 | A sweep's second call does only what is missing, a failed run does not stop the others, and old results are never taken for new ones. | **kept** in the campaign. A sweep of a `Run` that deleted it, and a table that replaced another's, are mended |
| W2 | `list` and `diff` say what the stores say. | **mended** |

## N. Promised since e943d4d

| id | promise | outcome |
|---|---|---|
| N1 | No process of an earlier run can touch a later one in the same place, however late its calls come. | **broken**: kept in the campaign, but a backup that is put back on S3 can be damaged by a request in flight. The store's own tests show it |
| N2 | A writer or a reader whose run is gone ends, and says so. | **kept** in the campaign. A store that is deleted with its link is mended, by the project's tests |
| N3 | A removal that is cut short leaves the whole run or none, and the next run deletes what is left. | **kept**. A place that was refused after a removal and a power cut is mended, in the simulation |
| N4 | No deletion rests on a clock: `remove --force` watches the heartbeats, and `prune` asks the store's own clock. | **broken**: see M5 |
| N5 | A message between ranks that is damaged, missing or repeated loses its link, and costs only a new epoch. | **kept** over TCP; MPI was not checked |
| N6 | A connection that loses all its packets, or all large ones, is given up after one to two timeouts. | **kept**: the next commit came within 17 s; but see G9 |
| N7 | A store whose model was another at any time up to the duration is refused, and so is a script that has gained or lost a change. | **kept** |
| N8 | A sweep's row ends at its duration. `--overwrite` replaces just the runs that no longer match. | **kept** |
| N9 | All runs of a sweep have the models, the warm-up and the git commit of its start. | **mended** |
| N10 | An export is durable once the command has ended, and open to nobody to whom the older file was closed. | **mended** |
| N11 | Inside a store no link is followed, and only plain files are read. | **kept** in one trial with a link; the other cases are mended |
| N12 | A launch replaces a secret that mere readers may read. On S3 the documented policy keeps it from them. | **kept** on a directory, where a live run also replaced it within 10 s of a `chmod`, but see X3. The policy was not checked |
| N13 | A model's repository is only read, and no program that it names is run. | **mended** |
| N14 | `verify` exits with 1 if the log has lost its end. | **kept** in one trial |
| N15 | Stores of formats 1 and 2 stay readable, and the synapses and weights of numerics 5 can be listed. | **kept** in one trial with a store of e943d4d; format 1 was not checked |
| N16 | A store whose file system is unmounted is waited for. | **kept** by machines and by `--follow` |

## Promises that have become narrower

Since e943d4d the pages admit these limits, which they did not before:

- Drawn weights end at about 4.8 deviations (R13).
- A `gamma_source` may fire several times in a step (R13).
- Weights below 10⁻⁹ of a formula's heaviest become 0 (R14).
- A random refractory period is drawn once for each spike, unlike in Brian (R12).
- In PyNN, projections that share a seeded `FixedProbabilityConnector` get the same pairs, and more is refused (R18).
- A fork resumes only with `--from`, and a changed run only with `--change-at`, unless the store is named as the model (R6, S8).
- When the steps suddenly become dearer, one window may last for 512 of them (D10).
- While any machine still builds, a stop keeps none of the steps that the others have taken (S1).
- A launch that is stopped before it has read the log prints no summary (S4).
- A hang is judged over up to 64 steps, where it was one. Under MPI, a rank that builds or computes for very long ends the job, where it was never taken for hung (G6, G21).
- A directory that is moved away is waited for only for 8 s (G20).
- A lognormal weight with a `std` above 3 needs a `max`, and in a formula from about 2.3 on (R13, R14).
- A join reads its state from the store where memory is tight (G13).
- Runs of numerics 5 can be read, but not resumed, extended, forked or repaired (S8).

## On real machines

These checks ran on 77a53db and c2ef0af, before [the store's format 3 and the other fixes](bugs/README.md). Later code has only been checked with many processes on one machine.

Six runs of 77a53db went through **192 faults**, each on six cloud machines of 2 cores with round trips of about 3 ms. The store was Ceph on three more, as S3 or
as CephFS. The networks, from `tools/faults/models.py`, have up to 24,000 neurons with your own equations, STDP, short-term plasticity and recorded traces, and one lies in space.

Machines were killed, paused, cut off in both directions or in one, and destroyed and replaced. Of the faults, 82 struck the leader, and 47 came
while neurons were moving between machines. In four runs all machines lost power at once, and in two of those the store's did too.

**The record kept all four promises.** All 193 million spikes, every sample and every recorded weight were those of one undisturbed process. So were
the plastic weights, to the last bit, at the end and at over 450 commits along the way. A command that reads failed only while the store was away, and
`--follow` lasted through that too.

| what happened | the run went on without it after | the next commit came after |
|---|--:|--:|
| a machine's process was killed | 1 s, or 2 s if it alone computed | 4.5 s, at worst 11.4 s |
| a machine lost power, paused, or was cut off or destroyed | 2 s, at worst 4 s | 6.6 s, at worst 9.6 s |
| a partition | 3 s | 7.4 s, at worst 12.8 s |
| a machine lost the store and nothing else | 16 to 21 s | 19 to 24 s |
| a machine paused while UDP was blocked | up to 14 s | 8 to 18 s |
| all machines lost power | | 9 to 13 s from the relaunch |
| the store lost a member, or stood still for 11 s | nobody was evicted | 9 to 18 s between commits |

These times include a window, which took 1.6 to 2.9 s in the median and up to 12 s, since these networks have many weights to save. On CephFS, a lost
machine also stalls the store for about 4 s.

Those runs led to fixes in how a machine stops, so three of them were repeated in a shorter form with c2ef0af, on S3 and CephFS. They went through **127 faults**, 37 of them while
neurons were being handed over, and all spikes, samples and weights were again those of an undisturbed process. Fifty of the faults were stops by SIGTERM, which took at most 3.5 s. Each committed the window in
progress, except on one machine whose signal came after the leader had already left. [That has been mended since](bugs/a-stop-dropped-its-window.md).

[The journal](checking-the-third-design.md) has the details, and lists what was not checked in this way.
[Earlier checks](checking-from-outside.md), with static synapses, went up to 32 machines.
