# Joins, losses and stops within one window

**Decision.** The simulation and the campaign each get a family of faults that all fall into one window, and a stop is judged whatever came before it. Their earlier scenarios stay as they were.

## Why the tests had missed three bugs

| bug | the simulation | the campaign |
|---|---|---|
| [spikes committed twice](bugs/spikes-were-committed-twice.md) | Its stand-in rank had its own copy of the rule for carried output, and applied it after every step. No stride could be cut short | Each fault first waited for a commit, so a handover, a double loss and a loss in the replay never shared a window |
| [a stop lost its work](bugs/a-stop-lost-its-work-with-the-leader.md) | With a loss, a stop only had to end in time | A stop after another fault was not judged |
| [the planner's panic](bugs/the-planner-ended-its-leader.md) | No scenario aims a loss at a run in which a straggler stands by | The same |

Now the stand-in rank uses the real rule and takes strides (`losses_in_a_row.rs`), stops with losses are held to every step (`stops_with_losses.rs`), and the planner has a property test.
The campaign has the `one-window` scenarios. In both, a warning of a bug that the run outlives counts as a failure.

The first four runs of `one-window-distant` that could judge the last release showed its lost stops, but no repeated spike. At first the replacements came so soon that they entered by a recovery, and not by a handover.
Then the third loss came at a random time, and not when the ranks had begun to replay. With both mended, two runs of two showed wrong commits. `s3-one-window` has not been run.

## The main job

Networks of the family that learns, with fresh seeds, 12,000 neurons and 3 s. Voltages and a signal were recorded besides. Seven machines began on one host, and an eighth joined.
Then, four times: a machine was killed with its keeper, another once all had begun the recovery, and three new ones joined. S3 was Ceph with three members.

| store | windows | seed | synapses | handovers | recoveries | commits | spikes | samples |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| directory | one | 731905 | 39 million | 6 | 12 | 1 | 373,979 | 210,000 |
| directory | default | 482617 | 37 million | 5 | 10 | 10 | 261,928 | 246,000 |
| S3 | one | 264113 | 34 million | 5 | 11 | 1 | 300,912 | 234,000 |
| S3 | default | 905238 | 30 million | 5 | 12 | 7 | 143,389 | 204,000 |

In all, 52 machines were launched later and 48 were killed, 7 of them leaders. Every recovery carried output. In each run the spikes, the samples, the signal and the digest of the weights equalled those of one undisturbed process.
No output was refused, no machine said that it went back to a commit, and all that were not killed exited with 0.

### Again, after stops had learnt to take turns

Fresh seeds and 4 s, on eight machines of a host that was very busy with other work. One was killed and replaced. Then, four times: two were killed at once, another 1 to 3 s into their recovery, and three new ones joined.
In a directory the two were a machine and its keeper. On S3 they were chosen by the order of `status`. So each run had 21 launches and 13 kills.

| store | windows | seed | neurons | synapses | joins and moves | recoveries | commits | spikes | samples |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| directory | one | 357839 | 200,000 | 500 million | 5 | 12 | 1 | 3,947,569 | 144,000 |
| S3 | default | 129340 | 100,000 | 250 million | 5 | 12 | 4 | 1,222,396 | 384,000 |
| directory | one | 803415 | 60,000 | 150 million | 5 | 10 | 1 | 756,958 | 264,000 |
| directory | default | 418984 | 60,000 | 150 million | 5 | 10 | 10 | 765,751 | 288,000 |
| S3 | one | 197421 | 60,000 | 155 million | 5 | 10 | 1 | 777,349 | 492,000 |
| S3 | default | 529848 | 60,000 | 151 million | 5 | 11 | 5 | 649,578 | 468,000 |
| directory | default | 615777 | 60,000 | 150 million | 5 | 10 | 6 | 761,692 | 432,000 |

In each the spikes, the samples, a signal and the digest of the weights equalled those of one undisturbed process, and `verify` passed. No machine said that it went back to a commit.
The first two were made before the last fixes of stops. The next four lacked only a change in when a new launch begins with short windows, and the last had all. Three more were given up unfinished, for a newer build.

## Tests of the simulation that rest on their seeds

A change in the number of calls on the store shifts every seeded schedule. `SHIFT=1` and so on now does that on purpose. That, and fresh seeds, showed failures that the seeds of CI do not meet. None had a wrong result.

| test | cause | what was done |
|---|---|---|
| `stops.rs`, with 6500008408 and 6500009736 | A recovery makes progress for some seconds, and then the store fails. The promise counts from there | So does the test now |
| `stops.rs`, with 6000006612 | The last commit lands during an outage, and nobody is told | The test asks the store |
| `nobody_is_evicted_for_hints_that_come_late`, shift 4 | [Late hints made a dead machine join](bugs/late-hints-made-a-dead-machine-join.md) | Fixed |
| The same, shift 9 | The loss is taken for a broken link, since the dead machine's hints still come. A healthy machine is blamed, and misses an epoch | Open |
| `so_is_one_that_can_read_all_but_the_state` | The plan may give the victim no neurons | The test then expects no eviction |
| `it_is_waited_for_if_its_memory_is_needed`, shift 6 | The run waits for the victim and says so, but without the one vain epoch that the test expected. Or the spare gets no neurons, and so has no parts to write | It now fails with its own seed, and is an expected failure. A second test has six seeds, and allows both |
| `windows_are_saved_side_by_side` | Its limit is 2% above the time of the steps alone, and the store's latencies are drawn. 9 of 32 seeds met it | The same. The second test has 32 seeds. Four must meet that limit, and all one of 9%, where saving in turn would take 20% |
| `stops.rs` with 6000000692, and `stops_with_losses.rs` with 8000000328, after earlier shifts | | Those shifts were not tried again |

Of 1,500 fresh schedules for each of the three families of stops, four failed. In 6500777398 a stop waited out the new search for the first invalid neuron, which a stop now cuts short.
In 6500777688 and 6500777772 the test asked a machine that had met a dead end for its outcome. These three were not replayed after the changes.
In 6500777400 a stop waits for silent machines for 25 s from its last progress. The promise allows that.

Later, 5,000 fresh schedules for each of four families of stops gave eight failures. Two were [bugs](bugs/a-stop-missed-three-kinds-of-progress.md). Four were stops of 31 to 33 s that had made progress before their store failed.
In 6500023370 a machine that had no part in the last epoch left before the others committed its steps. In 8500021807 a stop ended an epoch just as its build ended, and
the others took one more step, which no later stop committed. The nine steps of 8000000328 may be the same, but that schedule no longer occurs, and was not traced.

## Causes that are known, and not mended

- **`windows_are_saved_side_by_side`.** Commits go one at a time, and each append ends with a round of reads which confirm that the run is still there. The last release has that too.
  Without those reads all 32 seeds take 980 to 998 ms, and with them 988 to 1,062. They stay, since they keep a leader from adding more than one record to a removed run.
- **`it_is_waited_for_if_its_memory_is_needed`.** `dealt_among` in `plan/src/lasting/dealing.rs` makes every idle machine an heir, but some choices list the heirs by their places.
  In a tiny model the busy ones then take all the lost neurons before the spare has its turn.
- **Late hints, shift 9.** Tried in vain: a hint shows its sender alive only if none of the last eight was overtaken. The test, with that seed added, still failed.
- **A stop with slow parts.** Tried in vain: waiting six times as long as the slowest recent part took. A test with parts of 15 to 70 s failed, and was not traced.

## Stops are judged from their last progress

With `SKIP=910000`, 5,000 general schedules passed, and 8 of 20,000 with stops failed. In each the test asked for more than the guarantees promise, so only the tests have changed.

| seeds | what happened | what the test asks now |
|---|---|---|
| 6000910668, 6500910180, 6500911372, and 6500777400 above | The store failed during the stop, or a machine was missed, and the ranks were at work for some seconds more. The stop ended about 25 s after that | The simulation notes each step, build and part. No stretch of a stop without one may pass 29 s, and all machines must have left 49 s after the last signal |
| 6500910593, 6500911304 | A machine that could not write was left out after 16 s, and the others recovered and committed | The same |
| 8500913851, 8000914394 | A machine was stopped while it built, and its build ended just before it left. The others took one step | The first steps are not owed if any machine was building at the first signal. In a recovery they still are |
| 6500912861 | A recovery left a stopped machine out, which exited before the others committed its 17 steps | The run must have committed them when the last stopped machine has left |

8000914394 and 6500912861 mean other schedules by now, so their rules were not tried on them.

**Why 29 s.** A limit of just 25 s failed in 7 of 1,500 schedules, by up to 2.3 s. A machine counts from when it hears of progress, and without hints that takes a worker's heartbeat and the leader's.
It could only keep 25 s by giving up before its leader does. The guarantees now name that delay. The earlier test allowed 29.5 s, and a stop without any progress is still held to 25 s.

With these checks 10,500 fresh schedules passed, with `SKIP=1230000` and `SKIP=2340000`: 1,500 plain ones, and 3,000 each with twists, with losses and in turns. The first 3,000 ran with a limit of 27 s, which one exceeded by 0.3 s.
