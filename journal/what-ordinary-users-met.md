# What ordinary users met

Of about a hundred open bugs, a dozen could be met without several faults at once. This entry says what each one's cause was, what was done, and what is left.
Times are from two cores of a busy Xeon, with the release of numerics 8 and this one in turn, twice each.

| | before | after |
|---|--:|--:|
| a `weight_recorder` on 100 `iaf_psc_alpha`, `min_delay` 0.1 ms, for 1 s (0.03 s without it) | 12.4 to 12.7 s | 1.1 to 1.2 s |
| the same with a `min_delay` of 1 ms | 2.1 s | 1.1 s |
| the same on `izhikevich` neurons, at 0.1 ms | 7.5 to 8.0 s | 5.9 s |
| reading 2,000 voltmeters | 19.4 s | 0.4 s |
| new weights for 10,000 PyNN synapses with 50 delays | 0.47 s, 1,246 bytes each | 0.25 s, 77 bytes |
| running a script of 16 stages again, which reads the weights of each | 65 s | 10.8 s |

## Models of one's own in a NEST script

`nest.Install` takes a `NeuronModel` or a `SynapseModel`, where NEST takes a compiled module. Three choices had alternatives.

- **A variable does not follow the parameters.** With `initial = "V_m = E_L"`, Ranvier's own interface begins at each neuron's `E_L`. NEST copies a prototype, so `get` has an answer before the run, and so does setting some neurons only. We follow NEST, and refuse random defaults, which a prototype cannot have.
- **Properties are plain numbers in NEST's units.** A default such as `"5*Hz"` is held in kHz, so a plain 5 would be wrong by a thousand. Such a model is refused. Keeping a factor for each name would also have to cover recorded variables.
- **A large rule is drawn under a trivial learning rule** when the script lists its synapses, since the real one may read variables that only its real targets have. The synapses are the same, which a test holds.

## The `weight_recorder`

[Weights at spikes](weights-at-spikes.md) has replaced this.

The ranks show weights only between steps, and a weight lasts until its source's next spike. The front stopped after each `min_delay`. It now stops once in a refractory period, since no source can fire twice in one.
`iaf_psc_alpha` can fire while refractory if the script sets `V_m`, so the first stop after any change comes early.

**That is not the whole cure.** A stop costs 2.3 ms: two round trips to the ranks of 0.6 to 0.8 ms each, and Python. So a recorder still costs a second for each biological one, and six for sources without a refractory period.
These other ways were considered, and not built:

| way | why not |
|---|---|
| Sample all chosen weights with `record.weights` | It stores synapses times samples, which is 380 MB a biological second for 10⁵ synapses. It would need a threshold and both paths |
| Run ahead, and let a copy on the script's machine catch up with all spikes known | It computes everything twice, needs the network to fit there, and with a few hundred sources stops as often |
| Have the engine write out a row after its spike | This is the cure, and would also replace the forks for several spikes in one step. It needs a new kind of output in the plastic path, the store and the controller's replies |

## Weights above `Wmax`

NEST clips such a weight at its next potentiation, and Ranvier's rules at every event. A projection that has one gets a variant of its rule with a wider range. The variants of rules in equations are made by replacing a line of the library's text, so no formula is written twice.
Clopath's needed a count of the target's steps with potentiation: NEST clips even if the trace is 0, and the gain itself cancels only to rounding.

Giving every projection the wide range from the start would change the bits of all scripts. So a weight that is first set too high has the network simulated again, and the digest of the past must agree.

The comparison with NEST found that a dopamine projection which stays a rule was read by the wrong variable. No script could meet that before, since all such projections were lists.

## New weights with many delays in PyNN

A new weight reaches each synapse after its own delay, and an assignment could only name all synapses between some sources and targets. `AssignedWeights::Single` names a target and a place in its list.
A filter by delay would be shorter to store, but each kind of synapse would have had to show its delays to the assignment.

## States that were not kept

Each was computed from time 0. A request may now name another fork as its `sibling`, whose first state is an earlier one, and Python names the last that it has computed.
The model at that time is still put together from all edits since the last whole model, which reads but does not simulate.

A network that fits no machine was computed in lots from the recorded spikes, or refused. It is now [paged](paging-for-a-stop.md) where lots cannot be had. A run of the parent's model on all machines of the launch would be quicker,
but would have to repeat the parent's changes and a script's inputs, and to start its ranks twice, which MPI cannot. Paging has been tested for its results only, and not timed on a network larger than the real memory.

## A backup of a live run

A commit deletes the state before it, so no order of folders makes a plain copy whole. Having a launch repair such a copy by itself was rejected: the copy looks just like a store that has lost its last records, and a launch must not cover that up.
`Run.save` now lists the store, then reads the log, and copies the last state first. If a commit deletes that, it begins again with a whole window ahead of it.

## Passing errors of a disk

We failed single calls on a launch's store and list with `strace`, for twelve kinds of calls and four kinds of launches. Of 136 launches that met their fault, 84 ended. All but a few failed in the reader of lists, which now repeats a call for five seconds.
The last took a store that was away for one that had lost its list. After that, 135 of 135 went on.

## A job that is killed early

Saving a large state early costs every run that is not killed. Slurm has told a job its end since release 23.02, so the leader now ends a window three saves' time before that. It does not stop the run, since a limit can be extended.
The simulation of faults tests that, and no Slurm so recent was at hand. A kill without any warning still loses the first window.

## What cannot be fixed

A bare `--from warm` at the fork of a warm-up that has been extended since leaves the same stores as a warm-up that was lengthened on purpose. Taking the old fork whenever its duration rules out the later end would give old results to someone who has forgotten to lengthen the fork too.
A container without root shows one owner for root and for all colleagues. [The guarantees](../docs/guarantees.md#what-cannot-be-promised) state both limits.

## The installed package

`make wheel` gives a wheel of 25 MB for glibc 2.17, and worked at its first try. Outside the checkout it ran the tutorial, a run on two ranks and the microcircuit, on Python 3.11 and 3.15. So did an installation from a git URL, on 3.15.

## Long calls of `Simulate`

A call of over 10⁸ steps times neurons was a launch, which loads all learnt weights and waits for their commit. Without a store or a progress bar, a network that learns now stays with its ranks.
With 40 million synapses on two threads of a busy machine, a call of 510 ms took 8.6 s in place of 10.4 s, and four took 37 s of processor time in place of 45 s.

The commit stays, beside the steps. Only a commit knows how many spikes there have been, and without one `local_spike_counter` would simulate the network again.

## An array of weights

A machine's process made a copy of the array for each of its ranks. With 8 million weights and 8 ranks it took 843 MiB, and now takes 292.
The ranks still take 16 bytes for each number, and the first 32, since it saves the array. To end that, each rank would have to get only its own targets' lists, and the array would have to reach the store in pieces.
