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

## Tests of the simulation that rest on their seeds

A change in the number of calls on the store shifts every seeded schedule. That, and 6,000 fresh seeds for each family of stops, showed failures that the seeds of CI do not meet.

| test | what happens |
|---|---|
| `stops.rs`, with 6500008408 and 6500009736, or 6000000692 after a shift | A stop takes 30 to 33 s. In the first it makes progress for some seconds, and then the store fills. The promise allows that, and the test does not |
| `stops.rs`, with 6000006612 | The run does not count as finished. Presumably its last commit lands during an outage, and nobody is told |
| `stops_with_losses.rs`, with 8000000328 after a shift | Nine steps are not committed. That was before the steps of single ranks were noticed, and was not tried again |
| `nobody_is_evicted_for_hints_that_come_late` | In 2 of 20 other cases a healthy machine misses an epoch. By reading, the leader does not wait for one under suspicion |
| `so_is_one_that_can_read_all_but_the_state` | The plan may give the victim no neurons |
| `it_is_waited_for_if_its_memory_is_needed` | It found no new epoch after a shift. The cause is not known |
| `windows_are_saved_side_by_side` | It passes with 12 of 29 seeds |
