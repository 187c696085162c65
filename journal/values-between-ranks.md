# The values of coupled neurons go straight to those who subscribe

**Decision.** The variables that synapses read from their sources in every step have channels of their own, directly from the owner of the source to the owner of the synapse.
The receiver subscribes to exactly its sources when an epoch begins. Values in flight are columns of their source's state. After a loss all ranks go back to the last commit.

**The problem.** A neuron fires in one step of a thousand, and a spike takes a byte. Its variable takes 8 bytes in every step, which is 8,000 times as much.
All that Ranvier does with spikes counts on their being few: whole populations are sent to whole groups, and all spikes since the last commit are kept.

## How they travel

| option | what a rank receives in a step | |
|---|---|---|
| With the spikes, as payloads do | all values of each source population, and under group exchange also those that it only forwards | It needs no new channel. But with 5,000 neurons a rank and 6 junctions each, that is 82 MB on 2,048 ranks |
| The sender works out who needs what | only its sources: 0.24 MB in that model, on any number of ranks | The sender has to draw the synapses of all its receivers, or read their lists |
| **The receiver subscribes** | the same | One message for each pair of ranks and each epoch, after the build |

Only the last was built. The subscription also makes the stream of values bare: both ends know which neuron each belongs to.
Dry runs of that model took 36 MiB on 16 ranks, 40 on 256 and 40 on 2,048.

The plan has to say which ranks subscribe to each other, before any has built its synapses. It leaves out the pairs that a spatial rule or `one_to_one` cannot join. Any other pair with no synapse in common exchanges one empty subscription.

Separate channels have two more gains. Gap junctions without delay do not make the spike channels of their group send in every step. And values have their own progress, which closed loops need:
a script may set a voltage at step t after all spikes of step t have left. A rank therefore holds back the values of a step until it has an instruction to go beyond it.
Sending them again after each edit would have needed a second number beside the step. The planted bug `PublishValuesTooSoon` shows that the schedules notice the difference.

## What a value costs

Four ranks of one thread on one Intel Xeon host, which was busy with other work. Each has 10,000 neurons with 6 random junctions, and so sends and receives 23,300 values in a step. Two runs each.

| ns to send and to receive one value | delay 0 | delay 2 ms |
|---|--:|--:|
| Frames of up to 1 MiB, a fresh buffer for each, and a search for each neuron's place in the engine | 9.4, 10.7 | 39, 41 |
| Frames of 32 KiB, buffers that are used again, and no search | 6.5, 7.7 | 17, 18 |

The three changes were timed only together. In a profile of the first row with the delay, page faults and the zeroing and copying that came with them were about half of the exchange, and the search an eighth.
We had expected long batches to be the cheap case. They are the dear one: a batch of 1.3 MB overflows the ring of shared memory, and so is encrypted and goes through the socket.
A gather and three copies should take about 3 ns. Larger rings would close most of the gap between the ranks of one machine, but threads need no exchange at all and are the default.
With a delay of 0, a step of that model took 820 to 920 µs on four ranks, and 610 to 710 µs on four threads.

## What rested on spikes alone

| what | for coupled neurons |
|---|---|
| kept spikes, keepers, heirs that catch up | Not used. One rule, `keeps_work_after_a_loss`, decides all of them, and MPI falls under it too |
| a stop after a loss, paging for a stop, a leader that steps down | As in any run, but [the steps are taken again](bugs/a-stop-of-coupled-neurons-dropped-its-steps-after-a-loss.md) |
| resuming, stages, forks, handovers | Unchanged, since the values in flight are state of their source |
| repair, `restore`, and a script that is run again | Unchanged, since they compute the whole network. Its digests cover spikes and samples as before |
| a replay of some neurons, `verify --sample`, and a state that is computed in lots | `Focus` adds each population whose variables are read, in every step or at a spike |

Keeping the values for a recovery would take 400 MB for each biological second of 5,000 neurons, and a copy on another machine. Saving the state that often is far cheaper.
A variable that only `on_pre` reads is a payload, and is kept with its spike, so such models still recover.

**What the rollback costs.** Four machines of one core on one host, 48,000 neurons with static synapses, 3 s, and one machine killed halfway. Eight rate units make the model a coupled one. Seconds in all, in two rounds:

| windows | spikes only | with a loss | coupled | with a loss |
|---|--:|--:|--:|--:|
| by the clock | 4.6, 4.5 | 6.0, 6.8 | 4.7, 6.4 | 6.6, 7.5 |
| one for the whole run | 4.7, 6.1 | 7.2, 8.0 | 5.8, 5.5 | 8.8, 9.8 |

With the usual windows the difference is within the noise. With long ones, as a large plastic state has, all of the window is computed again.

## Models without coupling

A rank's loop has one more flag to test. With 2,000 neurons on three ranks that exchange in every step, the exchange took 1.9 to 2.4 µs a step before, and 2.0 to 2.5 after, in four runs each.

## Planning

Populations that read each other without delay are put into one group. If the rest of their area has lookaheads of 4 steps or more, they are a group by themselves, so that they stay on one machine while the area takes several.
The forecast adds the time in which a machine receives its values, at 0.4 to 10 GB a second by the latency. That rate is a guess, and was not measured between real machines.

## How it was checked

The seeded schedules have 5,000 with coupled stand-in neurons, of which 1,000 are closed loops, and three planted bugs that they catch. The fault campaign's `coupled`, `coupled-stops` and `coupled-loop` went through 101 faults with no finding.

## What still stands in the way

- One small coupled population makes the whole run roll back. Survivors could keep their work if no value crossed the lost machine's border. That takes heirs which keep a coupled group together, and was not built.
- With random wiring each rank has a link to each other, also under group exchange: 2,047 in the dry run above. The ranks of one machine each get a copy of their own.
- A channel's lookahead is the shortest delay of its projections. Unlike that of spikes, it does not grow with the distance on a sheet.
- A replay computes whole populations, also where `one_to_one` needs one neuron.
